// Every new version of the file SURROUNDINGS but the first takes ten seconds to appear.

#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int renameat(int from_folder, const char *from, int to_folder, const char *to) {
    static int versions;
    if (strstr(to, "SURROUNDINGS") && versions++) {
        sleep(10);
    }
    return renameat2(from_folder, from, to_folder, to, 0);
}

int rename(const char *from, const char *to) {
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
