// Once the file TRIGGER exists, every fdatasync fails. It takes SECONDS over that, which is time
// enough for a reply that does not wait for the disk to reach its client.

#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    if (access(TRIGGER, F_OK) != 0) {
        return syscall(SYS_fdatasync, file);
    }
    for (unsigned left = SECONDS; left > 0;) {
        left = sleep(left);
    }
    errno = EIO;
    return -1;
}
