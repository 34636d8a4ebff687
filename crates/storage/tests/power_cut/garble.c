// Preloaded into a test's child, this cuts the power during one write, on a drive that garbles what it is writing.
//
//   GARBLE_FILES  only writes to paths that contain this are counted
//   GARBLE_WRITE  which of those is the last, from 0
//   GARBLE_BLOCK  which of the blocks that it touches is garbled, from 0; all of them if this is not set

#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { BLOCK = 4096, EXIT_GARBLED = 77, EXIT_NO_SUCH_BLOCK = 78 };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int writes;

static void garble(const char *path, off_t block) {
    struct stat file;
    unsigned char noise[BLOCK];
    int fd = open(path, O_WRONLY);
    if (fd < 0 || fstat(fd, &file) < 0) abort();
    for (int i = 0; i < BLOCK; i++) noise[i] = rand();
    off_t left = file.st_size - block * BLOCK;
    if (syscall(SYS_pwrite64, fd, noise, left < BLOCK ? left : BLOCK, block * BLOCK) < 0) abort();
    close(fd);
}

static void after_write(int fd, off_t offset, ssize_t size) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (size <= 0 || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, getenv("GARBLE_FILES"))) return;

    // The last write keeps the lock, so that no other thread gets past a write of its own.
    pthread_mutex_lock(&lock);
    if (writes++ != atoi(getenv("GARBLE_WRITE"))) {
        pthread_mutex_unlock(&lock);
        return;
    }
    off_t first = offset / BLOCK, last = (offset + size - 1) / BLOCK;
    if (getenv("GARBLE_BLOCK")) {
        first += atoi(getenv("GARBLE_BLOCK"));
        if (first > last) _exit(EXIT_NO_SUCH_BLOCK);
        last = first;
    }
    for (off_t block = first; block <= last; block++) garble(path, block);
    _exit(EXIT_GARBLED);
}

ssize_t write(int fd, const void *bytes, size_t size) {
    ssize_t written = syscall(SYS_write, fd, bytes, size);
    if (written > 0) after_write(fd, lseek(fd, 0, SEEK_CUR) - written, written);
    return written;
}

ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t offset) {
    ssize_t written = syscall(SYS_pwrite64, fd, bytes, size, offset);
    after_write(fd, offset, written);
    return written;
}

ssize_t pwrite(int fd, const void *bytes, size_t size, off_t offset) {
    return pwrite64(fd, bytes, size, offset);
}
