// Preloaded into a test's child, this makes one page of one file unreadable until it is written again, like a bad sector.

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_remapped;

static int touches_bad_page(int fd, size_t length, off_t offset) {
    char link[64], path[PATH_MAX] = {0};
    off_t bad = atol(getenv("TORC_TEST_BAD_OFFSET"));
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return !is_remapped && offset <= bad && bad < offset + (off_t)length && readlink(link, path, sizeof path - 1) > 0 &&
           !strcmp(path, getenv("TORC_TEST_BAD_FILE"));
}

ssize_t pread64(int fd, void *bytes, size_t length, off_t offset) {
    if (touches_bad_page(fd, length, offset)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, bytes, length, offset);
}

ssize_t pread(int fd, void *bytes, size_t length, off_t offset) {
    return pread64(fd, bytes, length, offset);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off_t offset) {
    is_remapped |= touches_bad_page(fd, length, offset);
    return syscall(SYS_pwrite64, fd, bytes, length, offset);
}
