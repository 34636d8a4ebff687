// Once the process has printed a line that begins with $AFTER_LINE, it sends $POSTS more POSTs in plain text, and stops
// just before the next.

#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int has_printed, posts;

static int begins(const void *bytes, size_t length, const char *text) {
    return length >= strlen(text) && memcmp(bytes, text, strlen(text)) == 0;
}

ssize_t write(int file, const void *bytes, size_t length) {
    has_printed |= begins(bytes, length, getenv("AFTER_LINE"));
    return syscall(SYS_write, file, bytes, length);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    if (has_printed && count > 0 && begins(parts->iov_base, parts->iov_len, "POST ") &&
        posts++ == atoi(getenv("POSTS"))) {
        raise(SIGSTOP);
    }
    return syscall(SYS_writev, file, parts, count);
}
