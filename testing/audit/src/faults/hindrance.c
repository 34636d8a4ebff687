// Loaded into each node with LD_PRELOAD, to slow its syncs, stall it in the middle of its work, let its clock drift, and
// note what it has not synced. hindrance.rs compiles it, and writes the orders into a file that is mapped here.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define BLOCK 4096
#define SECOND 1000000000

struct orders {
    uint32_t sync_ms;
    uint32_t stall_ms;
    // How many more readings of the clock pass before the stall. At 0 none is due.
    uint32_t countdown;
    uint32_t notes_unsynced;
};

// A block of a file as it was before a write.
struct entry {
    int64_t offset, file_length;
    char old[BLOCK];
};

static struct orders none, *orders = &none;
static const char *notes;
// The monotonic clock gains this share of the time since the origin. Both stay the same through restarts.
static double drift;
static int64_t origin;

#define REAL(name) ({ static typeof(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

__attribute__((constructor)) static void map_orders(void) {
    const char *path = getenv("TORC_HINDRANCE"), *percent = getenv("TORC_DRIFT_PERCENT");
    int file = path ? open(path, O_RDWR | O_CREAT, 0600) : -1;
    if (file < 0 || ftruncate(file, sizeof none)) abort();
    orders = mmap(NULL, sizeof none, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    notes = getenv("TORC_UNSYNCED");

    // The nodes are slow, right and fast in turn, with two rates in between.
    uint32_t digits = 0;
    for (const char *letter = path; *letter; letter++) digits += *letter;
    drift = percent ? atof(percent) / 100 * (digits % 5 / 2.0 - 1) : 0;
    origin = percent ? atoll(getenv("TORC_DRIFT_ORIGIN")) : 0;
}

static void sleep_ms(uint32_t ms) {
    if (ms) usleep(ms * 1000);
}

// Names the note of a file, if it is to have one.
static int name_note(int file, struct stat *about, char note[BLOCK]) {
    if (!orders->notes_unsynced || file <= STDERR_FILENO || fstat(file, about) || !S_ISREG(about->st_mode)) return 0;
    return snprintf(note, BLOCK, "%s/%lu.blocks", notes, about->st_ino);
}

// Appends the offset and the contents of each block that is about to be written. unsynced.rs reads them.
static void note_write(int file, off_t offset, size_t size) {
    char note[BLOCK], source[64], link[BLOCK];
    struct stat about;
    if (!size || !name_note(file, &about, note)) return;
    if (offset < 0) offset = fcntl(file, F_GETFL) & O_APPEND ? about.st_size : lseek(file, 0, SEEK_CUR);
    // The link follows the file through renames, and keeps its number from being used again.
    snprintf(source, sizeof source, "/proc/self/fd/%d", file);
    snprintf(link, sizeof link, "%s/%lu", notes, about.st_ino);
    if (linkat(AT_FDCWD, source, AT_FDCWD, link, AT_SYMLINK_FOLLOW) && errno != EEXIST) return;
    int from = open(link, O_RDONLY), to = open(note, O_WRONLY | O_CREAT | O_APPEND, 0600);
    // A kill may have cut the last entry short.
    if (ftruncate(to, lseek(to, 0, SEEK_END) / sizeof(struct entry) * sizeof(struct entry))) size = 0;
    for (int64_t at = offset / BLOCK * BLOCK; size && at < offset + (off_t)size; at += BLOCK) {
        struct entry entry = {at, about.st_size, {0}};
        if (pread(from, entry.old, BLOCK, at) < 0 || REAL(write)(to, &entry, sizeof entry) < 0) break;
    }
    close(from);
    close(to);
}

static int note_sync(int file, int result) {
    char note[BLOCK];
    struct stat about;
    if (!result && name_note(file, &about, note)) unlink(note);
    return result;
}

ssize_t write(int file, const void *data, size_t size) {
    note_write(file, -1, size);
    return REAL(write)(file, data, size);
}

// Half of a sync's time passes before the log's blocks are written, so that kill -9 loses them as a power cut would.
ssize_t pwrite64(int file, const void *data, size_t size, off_t offset) {
    if (size % BLOCK == 0) sleep_ms(orders->sync_ms / 2);
    note_write(file, offset, size);
    return REAL(pwrite64)(file, data, size, offset);
}

ssize_t pwrite(int file, const void *data, size_t size, off_t offset) {
    note_write(file, offset, size);
    return REAL(pwrite)(file, data, size, offset);
}

int fdatasync(int file) {
    sleep_ms(orders->sync_ms / 2);
    return note_sync(file, REAL(fdatasync)(file));
}

// A store's start makes about ten of these, one after another.
int fsync(int file) {
    sleep_ms(orders->sync_ms);
    return note_sync(file, REAL(fsync)(file));
}

static struct timespec scaled(struct timespec time, double factor) {
    int64_t nanos = origin + (int64_t)((time.tv_sec * SECOND + time.tv_nsec - origin) * factor);
    return (struct timespec){nanos / SECOND, nanos % SECOND};
}

// The caller goes on with a time that is long past, which is the worst place for a stall.
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    if (drift && clock == CLOCK_MONOTONIC) *time = scaled(*time, 1 + drift);
    uint32_t left = __atomic_load_n(&orders->countdown, __ATOMIC_RELAXED);
    if (left && __sync_bool_compare_and_swap(&orders->countdown, left, left - 1) && left == 1) sleep_ms(orders->stall_ms);
    return result;
}

// Rust's threads wait until a time that they have read from the drifting clock, of which the kernel knows nothing.
long syscall(long number, ...) {
    long words[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) words[index] = va_arg(list, long);
    va_end(list);
    struct timespec deadline;
    if (drift && number == SYS_futex && (int)words[1] == FUTEX_WAIT_BITSET_PRIVATE && words[3]) {
        deadline = scaled(*(struct timespec *)words[3], 1 / (1 + drift));
        words[3] = (long)&deadline;
    }
    return REAL(syscall)(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
