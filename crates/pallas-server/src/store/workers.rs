//! Parallel work on threads of its own.
//!
//! A shared pool would queue a seal behind a merge, and its threads could not run at a lower priority.

use parking_lot::Mutex;

use super::error::Result;

/// Each worker holds one decoded block and the encoder's state, so this count bounds the memory of a merge.
const MAX_WORKER_COUNT: usize = 6;

const BACKGROUND_NICENESS: i32 = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    Normal,
    /// Yields the CPU to writes, reads and seals.
    Background,
    /// The same, on half of the cores at most. A lower priority alone does not protect the caches and sibling threads.
    Merge,
}

impl Priority {
    pub fn create_pool(self, name: &'static str, thread_count: usize) -> std::io::Result<rayon::ThreadPool> {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count).thread_name(move |_| name.into());
        builder.start_handler(move |_| self.apply_to_current_thread()).build().map_err(std::io::Error::other)
    }

    /// The threads that `work` starts inherit this priority.
    pub fn run_on_new_thread<T: Send>(self, work: impl FnOnce() -> T + Send) -> T {
        let run_work = || {
            self.apply_to_current_thread();
            work()
        };
        std::thread::scope(|scope| {
            scope.spawn(run_work).join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    pub fn apply_to_current_thread(self) {
        // Only Linux keeps a niceness per thread.
        if self != Self::Normal
            && cfg!(target_os = "linux")
            && let Err(error) = rustix::process::setpriority_process(None, BACKGROUND_NICENESS)
        {
            tracing::debug!(%error, "cannot set the priority of a background thread");
        }
    }
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Applies `work` to each of `jobs`, and returns the results in any order. It takes a job only when a worker is idle,
/// and none after the first error.
pub(super) fn map_in_parallel<Job, Output: Send>(
    jobs: impl Iterator<Item = Result<Job>> + Send,
    priority: Priority,
    work: impl Fn(Job) -> Result<Output> + Sync,
) -> Result<Vec<Output>> {
    let core_count = if priority == Priority::Merge { count_cores().div_ceil(2) } else { count_cores() };
    let worker_count = core_count.min(MAX_WORKER_COUNT).min(jobs.size_hint().1.unwrap_or(usize::MAX));
    let jobs = Mutex::new(Some(jobs.fuse()));
    let run_worker = || {
        priority.apply_to_current_thread();
        let outputs = std::iter::from_fn(|| jobs.lock().as_mut()?.next()).map(|job| work(job?));
        outputs.collect::<Result<Vec<_>>>().inspect_err(|_| *jobs.lock() = None)
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..worker_count).map(|_| scope.spawn(run_worker)).collect();
        let mut outputs = Vec::new();
        for worker in workers {
            outputs.extend(worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        Ok(outputs)
    })
}

/// Returns freed memory to the system. glibc keeps it in the arena of the thread that used it, where the threads of the
/// next large job would not find it.
pub(super) fn release_free_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code)]
    // SAFETY: `malloc_trim` has no precondition, and touches only free chunks.
    unsafe {
        libc::malloc_trim(0);
    }
}
