// Preloaded into a test's child, this keeps RocksDB from ever finishing a flush: the sync of a table does not return.
// It also ends the child at any sync which a restart can do without if the last run had synced all its writes, since
// each costs its time on a slow disk.

#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PATIENCE_SECONDS = 60, EXIT_STUCK = 77, EXIT_NEEDLESS = 78 };

int fdatasync(int fd) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst")) {
        sleep(PATIENCE_SECONDS);
        _exit(EXIT_STUCK);
    }
    if (strstr(path, "/changes-") && (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY) {
        fprintf(stderr, "a sync of the earlier run's %s\n", path);
        _exit(EXIT_NEEDLESS);
    }
    return syscall(SYS_fdatasync, fd);
}

int fsync(int fd) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && (strstr(path, "/SYNCED") || !strstr(path, "/store"))) {
        fprintf(stderr, "a needless sync of %s\n", path);
        _exit(EXIT_NEEDLESS);
    }
    return syscall(SYS_fsync, fd);
}
