# Build and CI time

All figures are from a shared 32-core machine at a load average of 50 to 90, one run each. Only large ratios mean
anything.

**Problem.** The first `scripts/demo` in a new Debian 12 root, on 2 cores, took 9 min 48 s with the package
installation. The Ninja log put 213 of 1,010 compiler seconds in the eight small files of `tools/cli`: each compiled
CLI11 or nlohmann/json again at `-O3`. CI compiles everything three times and parses it once more for clang-tidy.

| Target | One file at a time | Unity build, 16 files per batch |
|---|---|---|
| `coblob_cli` | 213 s | 62 s |
| `coblob_bench` | 208 s | 158 s |
| `coblob_protocol` | 189 s | 67 s |
| `coblob_transport` | 91 s | 24 s |
| `coblob_daemon` | 77 s | 72 s |
| `coblob_cluster` | 33 s | 34 s |

**Decision.** Unity builds are always on for the header-heavy targets, so that a name collision fails on the author's
machine and not only in CI. In release builds they stay off for the client and the mirror, whose generated code was
tuned as separate files, and for the protocol, which the mutation runs rebuild one file at a time. `tools/cli` also
uses `-O1`; that was not measured by itself. clang-tidy runs on the unity files of the ASan preset: 134 s with 8 jobs.

**What the new root found** that the development machine hid:

- With `-fsanitize=address` in the compile commands, Abseil includes a header that clang-tidy has only with
  `libclang-rt-dev`. The result was a long list of false findings.
- One test fixture changed a socket's group before it checked for root.
