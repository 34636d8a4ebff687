// Every new version of the file SURROUNDINGS but the first takes ten seconds to sync. It is a temporary file until then.

#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    static int versions;
    char link[64], path[PATH_MAX] = {0};
    struct stat about;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int is_file = fstat(file, &about) == 0 && S_ISREG(about.st_mode) && readlink(link, path, sizeof path - 1) > 0;
    if (is_file && strstr(strrchr(path, '/'), "/.tmp") && versions++) {
        fputs("holding a note back\n", stderr);
        sleep(10);
    }
    return syscall(SYS_fsync, file);
}
