// Loaded into each node with LD_PRELOAD, to slow its syncs and to stall it in the middle of its work.
// hindrance.rs compiles it, and writes the orders into a file that is mapped here.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

struct orders {
    uint32_t sync_ms;
    uint32_t stall_ms;
    // How many more readings of the clock pass before the stall. At 0 none is due.
    uint32_t countdown;
};

static struct orders none, *orders = &none;

#define REAL(name) ({ static typeof(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

__attribute__((constructor)) static void map_orders(void) {
    const char *path = getenv("TORC_HINDRANCE");
    int file = path ? open(path, O_RDWR | O_CREAT, 0600) : -1;
    if (file < 0 || ftruncate(file, sizeof none)) abort();
    orders = mmap(NULL, sizeof none, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
}

static void sleep_ms(uint32_t ms) {
    if (ms) usleep(ms * 1000);
}

// Half of a sync's time passes before the log's blocks are written, so that kill -9 loses them as a power cut would.
ssize_t pwrite64(int file, const void *data, size_t size, off_t offset) {
    if (size % 4096 == 0) sleep_ms(orders->sync_ms / 2);
    return REAL(pwrite64)(file, data, size, offset);
}

int fdatasync(int file) {
    sleep_ms(orders->sync_ms / 2);
    return REAL(fdatasync)(file);
}

// The caller goes on with a time that is long past, which is the worst place for a stall.
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    uint32_t left = __atomic_load_n(&orders->countdown, __ATOMIC_RELAXED);
    if (left && __sync_bool_compare_and_swap(&orders->countdown, left, left - 1) && left == 1) sleep_ms(orders->stall_ms);
    return result;
}
