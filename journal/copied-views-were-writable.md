# Copied views were writable

A model tester found that a native write to an inherited view succeeded in a forked child, and changed the child's other
views of that key. The child replaces the pinned pages of the mirror with anonymous copies, and those stayed writable. The
same happened in any worker after the exit of its daemon. The copies are now read-only before they replace the pages.

Test: `ViewsStayReadOnlyAfterAForkAndAfterTheDaemonExits`.
