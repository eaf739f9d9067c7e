# The backlog of a full disk kept it full

An independent test of the clients found it. It is [the same bug as retention-leaves-disk-full](retention-leaves-disk-full.md).
