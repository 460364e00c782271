// Lets a program that was compiled for aarch64-linux-android link and run against glibc. See build-android.
#include <errno.h>
#include <pthread.h>
#include <unistd.h>

int *__errno(void) { return __errno_location(); }

// No system property is set.
int __system_property_get(const char *name, char *value) {
    *value = '\0';
    return 0;
}

// The two C libraries number the names of sysconf differently.
long __real_sysconf(int name);
long __wrap_sysconf(int bionic_name) {
    if (bionic_name == 39 || bionic_name == 40) return __real_sysconf(_SC_PAGESIZE);
    return bionic_name == 97 ? __real_sysconf(_SC_NPROCESSORS_ONLN) : -1;
}

// Bionic's thread attributes are smaller than glibc's, so every thread gets the defaults.
int __wrap_pthread_attr_init(void *attributes) { return 0; }
int __wrap_pthread_attr_destroy(void *attributes) { return 0; }
int __wrap_pthread_attr_setstacksize(void *attributes, size_t size) { return 0; }
int __real_pthread_create(pthread_t *thread, const void *attributes, void *(*run)(void *), void *argument);
int __wrap_pthread_create(pthread_t *thread, const void *attributes, void *(*run)(void *), void *argument) {
    return __real_pthread_create(thread, NULL, run, argument);
}
