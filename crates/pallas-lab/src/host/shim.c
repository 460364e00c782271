/* Fault injection through LD_PRELOAD. shim.rs sets the variables and reads the undo logs.
 *
 * PALLAS_SHIM_DIRECTORY       Holds one undo log per written file, named by its inode number. While it contains a file
 *                             named "disk-full", no file can grow; "fsync-fails" and "fsync-stalls" do as they
 *                             say. Each disk operation shortens "kill-countdown"; at length 0 the process is killed.
 *                             "fsync-countdown" does the same, but counts only fsyncs.
 *                             "read-errors" holds "PATTERN START END": a read fails with EIO if the file's path
 *                             contains PATTERN and the read overlaps the bytes in START..END.
 *                             While "track-names" exists, the fsync of a directory records its entries in
 *                             "names-INODE": a hard link for each file, and an empty directory for each directory.
 *                             The length of "network-id" becomes the mark of each new UDP socket, as on Android.
 * PALLAS_SHIM_FSYNC_US        "MIN MAX": each fsync takes a random time in this range, in microseconds, longer.
 * PALLAS_SHIM_CLOCK_OFFSET_S  Seconds that are added to the wall clock.
 *
 * An undo log is a `struct undo_header` followed by records. A record is a `struct undo_record` followed by the bytes
 * that the file held before a change. The header is written last, so a log is valid whenever the process is killed.
 */
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE /* It would define `read` and `pread` inline. */
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define LOCK_COUNT 64
#define MAX_RECORD_BYTES 16384
#define CURRENT_OFFSET (-1)

/* The C library's definition of `name`. */
#define REAL(name)                                                   \
    ({                                                               \
        static void *_Atomic symbol;                                 \
        if (!symbol) symbol = dlsym(RTLD_NEXT, #name);               \
        (__typeof__(&name))symbol;                                   \
    })

struct undo_header {
    uint64_t synced_size; /* The file's size at its last fsync. */
    uint64_t log_size;    /* The valid length of the log; 0 if the file has no unsynced change. */
};

struct undo_record {
    uint64_t offset;
    uint64_t length;
};

/* A regular file, locked so that a change and its undo record are atomic with respect to other threads. */
struct locked_file {
    int descriptor;
    struct stat64 status;
    pthread_mutex_t *lock; /* NULL if the descriptor is not tracked. */
};

static const char *shim_directory;
static time_t clock_offset_s;
static unsigned min_fsync_us, max_fsync_us;
static pthread_mutex_t locks[LOCK_COUNT] = {[0 ... LOCK_COUNT - 1] = PTHREAD_MUTEX_INITIALIZER};

__attribute__((constructor)) static void read_environment(void) {
    const char *offset = getenv("PALLAS_SHIM_CLOCK_OFFSET_S");
    clock_offset_s = offset ? atoll(offset) : 0;
    shim_directory = getenv("PALLAS_SHIM_DIRECTORY");
    const char *fsync_range = getenv("PALLAS_SHIM_FSYNC_US");
    if (fsync_range && sscanf(fsync_range, "%u %u", &min_fsync_us, &max_fsync_us) == 2) srandom(getpid());
}

/* Aborts on a failure of the shim itself, because an incomplete undo log could discard synced data. */
static void require_success(bool has_succeeded) {
    if (has_succeeded) return;
    perror("the lab's fault shim cannot update its undo log");
    abort();
}

static bool has_fault(const char *name) {
    char path[PATH_MAX];
    return shim_directory && snprintf(path, sizeof path, "%s/%s", shim_directory, name) > 0 && access(path, F_OK) == 0;
}

static void count_disk_operation(const char *countdown_name) {
    char path[PATH_MAX];
    struct stat64 status;
    if (!shim_directory) return;
    snprintf(path, sizeof path, "%s/%s", shim_directory, countdown_name);
    if (stat64(path, &status) != 0) return;
    if (status.st_size == 0) raise(SIGKILL);
    require_success(truncate64(path, status.st_size - 1) == 0);
}

static struct locked_file lock_file(int descriptor) {
    struct locked_file file = {.descriptor = descriptor};
    if (!shim_directory || descriptor <= STDERR_FILENO) return file;
    if (fstat64(descriptor, &file.status) != 0 || !S_ISREG(file.status.st_mode)) return file;
    file.lock = &locks[file.status.st_ino % LOCK_COUNT];
    pthread_mutex_lock(file.lock);
    fstat64(descriptor, &file.status); /* Another thread may have changed the size. */
    return file;
}

static void unlock_file(const struct locked_file *file) {
    if (file->lock) pthread_mutex_unlock(file->lock);
}

/* Declares `file`, which stays locked until the enclosing function returns. */
#define LOCK_FILE(descriptor) __attribute__((cleanup(unlock_file))) struct locked_file file = lock_file(descriptor)

static int open_undo_log(const struct locked_file *file, int flags) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%ju", shim_directory, (uintmax_t)file->status.st_ino);
    int log = open64(path, flags | O_RDWR | O_CLOEXEC, 0600);
    require_success(log >= 0 || (errno == ENOENT && !(flags & O_CREAT)));
    return log;
}

static void write_log(int log, const void *data, size_t length, uint64_t offset) {
    require_success(REAL(pwrite64)(log, data, length, offset) == (ssize_t)length);
}

/* Appends the file's bytes in start..end to the log. */
static void append_records(const struct locked_file *file, int log, struct undo_header *header, uint64_t start,
                           uint64_t end) {
    char path[64], data[MAX_RECORD_BYTES];
    /* Closing a second descriptor releases the process's POSIX locks, so only a write-only file is reopened. */
    bool is_write_only = (fcntl(file->descriptor, F_GETFL) & O_ACCMODE) == O_WRONLY;
    snprintf(path, sizeof path, "/proc/self/fd/%d", file->descriptor);
    int source = is_write_only ? open64(path, O_RDONLY | O_CLOEXEC) : file->descriptor;
    while (start < end) {
        struct undo_record record = {start, end - start < sizeof data ? end - start : sizeof data};
        require_success(REAL(pread64)(source, data, record.length, start) == (ssize_t)record.length);
        write_log(log, &record, sizeof record, header->log_size);
        write_log(log, data, record.length, header->log_size + sizeof record);
        header->log_size += sizeof record + record.length;
        start += record.length;
    }
    if (is_write_only) close(source);
}

/* Logs how to undo a change of the bytes in start..end. Returns false, with errno set, if the change must fail. */
static bool prepare_change(const struct locked_file *file, uint64_t start, uint64_t end) {
    if (!file->lock) return true;
    count_disk_operation("kill-countdown");
    uint64_t size = file->status.st_size;
    if (end > size && has_fault("disk-full")) {
        errno = ENOSPC;
        return false;
    }
    if (file->status.st_nlink == 0) return true;

    int log = open_undo_log(file, O_CREAT);
    struct undo_header header;
    if (REAL(pread64)(log, &header, sizeof header, 0) != sizeof header || header.log_size == 0) {
        header = (struct undo_header){size, sizeof header};
    }
    if (end > size) end = size;
    if (end > header.synced_size) end = header.synced_size;
    if (start < end) append_records(file, log, &header, start, end);
    write_log(log, &header, sizeof header, 0);
    close(log);
    return true;
}

static void clear_undo_log(const struct locked_file *file) {
    int log = file->lock ? open_undo_log(file, 0) : -1;
    if (log < 0) return;
    write_log(log, &(struct undo_header){0}, sizeof(struct undo_header), 0);
    close(log);
}

static bool prepare_write(const struct locked_file *file, off64_t offset, size_t length) {
    if (!file->lock) return true;
    int flags = fcntl(file->descriptor, F_GETFL);
    if (flags & O_APPEND) offset = file->status.st_size;
    if (offset == CURRENT_OFFSET) offset = lseek64(file->descriptor, 0, SEEK_CUR);
    if (!prepare_change(file, offset, offset + length)) return false;
    if (flags & O_DSYNC) clear_undo_log(file);
    return true;
}

static void record_names(int descriptor) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    struct stat64 status, recorded;
    if (!has_fault("track-names") || fstat64(descriptor, &status) != 0 || !S_ISDIR(status.st_mode)) return;
    char path[PATH_MAX], temporary_path[PATH_MAX];
    /* The directories above that of the node are not the test's. */
    snprintf(temporary_path, sizeof temporary_path, "%s/..", shim_directory);
    require_success(realpath(temporary_path, path));
    char descriptor_path[64];
    snprintf(descriptor_path, sizeof descriptor_path, "/proc/self/fd/%d", descriptor);
    if (!realpath(descriptor_path, temporary_path) || strncmp(temporary_path, path, strlen(path)) != 0) return;

    snprintf(path, sizeof path, "%s/names-%ju", shim_directory, (uintmax_t)status.st_ino);
    snprintf(temporary_path, sizeof temporary_path, "%s/new-name", shim_directory);
    pthread_mutex_lock(&lock);
    mkdir(path, 0700);
    DIR *source = opendir(descriptor_path), *names = opendir(path);
    require_success(source && names);
    /* Each name changes atomically, so a kill leaves what an interrupted fsync may. */
    for (struct dirent64 *entry; (entry = readdir64(source));) {
        if (fstatat64(descriptor, entry->d_name, &status, 0) != 0) continue;
        bool is_recorded = fstatat64(dirfd(names), entry->d_name, &recorded, 0) == 0 && recorded.st_ino == status.st_ino;
        if (S_ISDIR(status.st_mode)) {
            mkdirat(dirfd(names), entry->d_name, 0700);
        } else if (!is_recorded && linkat(descriptor, entry->d_name, AT_FDCWD, temporary_path, 0) == 0) {
            require_success(renameat(AT_FDCWD, temporary_path, dirfd(names), entry->d_name) == 0);
        }
    }
    for (struct dirent64 *entry; (entry = readdir64(names));) {
        if (faccessat(descriptor, entry->d_name, F_OK, 0) != 0 && unlinkat(dirfd(names), entry->d_name, 0) != 0) {
            unlinkat(dirfd(names), entry->d_name, AT_REMOVEDIR);
        }
    }
    closedir(source);
    closedir(names);
    pthread_mutex_unlock(&lock);
}

static int sync_file(int descriptor, int (*real_sync)(int)) {
    count_disk_operation("kill-countdown");
    count_disk_operation("fsync-countdown");
    if (max_fsync_us > 0) usleep(min_fsync_us + random() % (max_fsync_us - min_fsync_us + 1));
    while (has_fault("fsync-stalls")) usleep(10000);
    if (has_fault("fsync-fails")) {
        errno = EIO;
        return -1;
    }
    if (real_sync(descriptor) != 0) return -1;
    record_names(descriptor);
    LOCK_FILE(descriptor);
    clear_undo_log(&file);
    return 0;
}

/* Returns false, with errno set, if the read must fail. */
static bool prepare_read(int descriptor, off64_t offset, size_t length) {
    if (!has_fault("read-errors")) return true;
    char path[PATH_MAX], file_path[PATH_MAX] = {0}, pattern[256];
    intmax_t start, end;
    snprintf(path, sizeof path, "%s/read-errors", shim_directory);
    FILE *rule = fopen(path, "re");
    if (!rule) return true;
    int field_count = fscanf(rule, "%255s %jd %jd", pattern, &start, &end);
    fclose(rule);
    snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
    if (field_count != 3 || readlink(path, file_path, sizeof file_path - 1) < 0) return true;
    if (!strstr(file_path, pattern)) return true;
    if (offset == CURRENT_OFFSET) offset = lseek64(descriptor, 0, SEEK_CUR);
    errno = EIO;
    return offset >= end || offset + (off64_t)length <= start;
}

ssize_t read(int descriptor, void *data, size_t length) {
    return prepare_read(descriptor, CURRENT_OFFSET, length) ? REAL(read)(descriptor, data, length) : -1;
}

ssize_t pread64(int descriptor, void *data, size_t length, off64_t offset) {
    return prepare_read(descriptor, offset, length) ? REAL(pread64)(descriptor, data, length, offset) : -1;
}

ssize_t pread(int descriptor, void *data, size_t length, off_t offset) {
    return pread64(descriptor, data, length, offset);
}

ssize_t write(int descriptor, const void *data, size_t length) {
    LOCK_FILE(descriptor);
    return prepare_write(&file, CURRENT_OFFSET, length) ? REAL(write)(descriptor, data, length) : -1;
}

ssize_t writev(int descriptor, const struct iovec *buffers, int count) {
    size_t length = 0;
    for (int index = 0; index < count; index++) length += buffers[index].iov_len;
    LOCK_FILE(descriptor);
    return prepare_write(&file, CURRENT_OFFSET, length) ? REAL(writev)(descriptor, buffers, count) : -1;
}

ssize_t pwrite64(int descriptor, const void *data, size_t length, off64_t offset) {
    LOCK_FILE(descriptor);
    return prepare_write(&file, offset, length) ? REAL(pwrite64)(descriptor, data, length, offset) : -1;
}

ssize_t pwrite(int descriptor, const void *data, size_t length, off_t offset) {
    return pwrite64(descriptor, data, length, offset);
}

int ftruncate64(int descriptor, off64_t size) {
    LOCK_FILE(descriptor);
    off64_t end = size > file.status.st_size ? size : file.status.st_size;
    return prepare_change(&file, size, end) ? REAL(ftruncate64)(descriptor, size) : -1;
}

int ftruncate(int descriptor, off_t size) { return ftruncate64(descriptor, size); }

int fsync(int descriptor) { return sync_file(descriptor, REAL(fsync)); }

int fdatasync(int descriptor) { return sync_file(descriptor, REAL(fdatasync)); }

int socket(int domain, int type, int protocol) {
    int descriptor = REAL(socket)(domain, type, protocol);
    char path[PATH_MAX];
    struct stat64 status;
    if (descriptor < 0 || !shim_directory || (type & ~(SOCK_CLOEXEC | SOCK_NONBLOCK)) != SOCK_DGRAM) return descriptor;
    snprintf(path, sizeof path, "%s/network-id", shim_directory);
    if (stat64(path, &status) == 0) setsockopt(descriptor, SOL_SOCKET, SO_MARK, &(int){status.st_size}, sizeof(int));
    return descriptor;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = REAL(clock_gettime)(clock, now);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        /* Linux cannot set its wall clock to a time before 1970. */
        now->tv_sec = now->tv_sec + clock_offset_s < 0 ? 0 : now->tv_sec + clock_offset_s;
    }
    return result;
}

int gettimeofday(struct timeval *restrict result, __attribute__((unused)) void *restrict zone) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    TIMESPEC_TO_TIMEVAL(result, &now);
    return 0;
}

time_t time(time_t *result) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (result) *result = now.tv_sec;
    return now.tv_sec;
}
