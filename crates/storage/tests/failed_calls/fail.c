// Preloaded into a test's child, this fails one of the calls that change a store's files.
//
//   FAIL_FOLDER  only calls on paths that contain this are counted
//   FAIL_CALL    which of those fails, from 0; or "unlink", for every deletion
//   FAIL_ERRNO   how

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int calls;

// Without a path, the descriptor says which file it is.
static int fails(const char *call, const char *path, int fd) {
    char link[64], found[PATH_MAX] = {0}, line[PATH_MAX + 64];
    if (!path) {
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        if (readlink(link, found, sizeof found - 1) < 0) return 0;
        path = found;
    }
    if (!strstr(path, getenv("FAIL_FOLDER"))) return 0;
    const char *wanted = getenv("FAIL_CALL");
    int number = __atomic_fetch_add(&calls, 1, __ATOMIC_SEQ_CST);
    if (*wanted > '9' ? strcmp(wanted, call) : number != atoi(wanted)) return 0;
    syscall(SYS_write, 2, line, snprintf(line, sizeof line, "struck %s\n", path));
    errno = atoi(getenv("FAIL_ERRNO"));
    return 1;
}

#define WRAP(type, name, call, path, fd, parameters, ...) \
    type name parameters { \
        return fails(call, path, fd) ? -1 : ((type(*) parameters)dlsym(RTLD_NEXT, #name))(__VA_ARGS__); \
    }

WRAP(int, unlink, "unlink", p, 0, (const char *p), p)
WRAP(int, unlinkat, "unlink", *p == '/' ? p : NULL, d, (int d, const char *p, int flags), d, p, flags)
WRAP(int, rename, "rename", q, 0, (const char *p, const char *q), p, q)
WRAP(int, link, "link", q, 0, (const char *p, const char *q), p, q)
WRAP(int, linkat, "link", q, 0, (int a, const char *p, int b, const char *q, int flags), a, p, b, q, flags)
WRAP(int, mkdir, "mkdir", p, 0, (const char *p, mode_t mode), p, mode)
WRAP(int, fsync, "sync", NULL, fd, (int fd), fd)
WRAP(int, fdatasync, "sync", NULL, fd, (int fd), fd)
WRAP(int, ftruncate64, "truncate", NULL, fd, (int fd, off64_t size), fd, size)
WRAP(ssize_t, write, "write", NULL, fd, (int fd, const void *bytes, size_t size), fd, bytes, size)
WRAP(ssize_t, pwrite64, "write", NULL, fd, (int fd, const void *b, size_t size, off64_t at), fd, b, size, at)

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    return flags & O_ACCMODE && fails("open", path, 0) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int open(const char *path, int flags, ...) __attribute__((alias("open64")));
