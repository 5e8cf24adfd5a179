# A restored socket directory lost its group

Suspected by a model tester. The daemon restored only the mode of a removed directory, so with 0750 the workers of its group could
not reach the socket. It now also restores the group and, if it is privileged, the owner. A daemon that is not in that group logs a warning.

**Test.** `test_restored_socket_directory_keeps_its_owner_and_group`.
