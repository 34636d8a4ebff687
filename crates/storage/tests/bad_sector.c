// Preloaded into a test's child, this makes some pages of one file unreadable until each is written again, like bad sectors.
// With TORC_TEST_NO_SPARES, they stay unreadable.

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int remapped;

// One bit for each.
static int bad_pages_in(int fd, size_t length, off_t offset) {
    char link[64], path[PATH_MAX] = {0};
    int pages = 0;
    for (int page = 0; page < atoi(getenv("TORC_TEST_BAD_PAGES")); page++) {
        off_t bad = atol(getenv("TORC_TEST_BAD_OFFSET")) - 4096 * page;
        pages |= (offset <= bad && bad < offset + (off_t)length) << page;
    }
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int is_the_file = readlink(link, path, sizeof path - 1) > 0 && !strcmp(path, getenv("TORC_TEST_BAD_FILE"));
    return is_the_file ? pages & ~remapped : 0;
}

ssize_t pread64(int fd, void *bytes, size_t length, off_t offset) {
    if (bad_pages_in(fd, length, offset)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, bytes, length, offset);
}

ssize_t pread(int fd, void *bytes, size_t length, off_t offset) {
    return pread64(fd, bytes, length, offset);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off_t offset) {
    int pages = bad_pages_in(fd, length, offset);
    // The kernel has to read the rest of the page first.
    if (pages && (offset % 4096 || length % 4096)) {
        errno = EIO;
        return -1;
    }
    if (!getenv("TORC_TEST_NO_SPARES")) remapped |= pages;
    return syscall(SYS_pwrite64, fd, bytes, length, offset);
}
