// Once the file TRIGGER exists, the next sync of a table removes it, and does not return.

#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst") && unlink(TRIGGER) == 0) {
        for (;;) {
            pause();
        }
    }
    return syscall(SYS_fdatasync, file);
}
