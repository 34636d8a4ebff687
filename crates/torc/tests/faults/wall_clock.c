// The wall clock is ahead by as many days as the file DAYS has bytes.

#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    struct stat days;
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME && stat(DAYS, &days) == 0) now->tv_sec += days.st_size * 86400;
    return result;
}
