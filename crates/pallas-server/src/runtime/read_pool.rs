//! A thread pool for reads, which keeps answering in time when more arrive than it can run.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::ThreadPool;

use crate::store::Priority;

/// Once the oldest read has waited this long, the newest goes first. In order of arrival, every read of a long queue would
/// be answered after its reader has timed out and asked again, so the queue would never shrink.
const MAX_FAIR_DELAY: Duration = Duration::from_secs(1);

type Task = Box<dyn FnOnce() + Send>;

pub(super) struct ReadPool {
    threads: ThreadPool,
    queue: Arc<Mutex<VecDeque<(Instant, Task)>>>,
}

impl ReadPool {
    pub fn new(name: &'static str, thread_count: usize) -> std::io::Result<Self> {
        Ok(Self { threads: Priority::Normal.create_pool(name, thread_count)?, queue: Arc::default() })
    }

    pub fn spawn_read(&self, read: impl FnOnce() + Send + 'static) {
        let queue = self.queue.clone();
        queue.lock().push_back((Instant::now(), Box::new(read)));
        self.threads.spawn_fifo(move || {
            let task = take_next_task(&mut queue.lock(), Instant::now());
            task.expect("the queue has one task for each job of the pool")();
        });
    }
}

fn take_next_task<T>(queue: &mut VecDeque<(Instant, T)>, now: Instant) -> Option<T> {
    let is_overloaded = now.duration_since(queue.front()?.0) > MAX_FAIR_DELAY;
    if is_overloaded { queue.pop_back() } else { queue.pop_front() }.map(|(_, task)| task)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_the_newest_task_only_while_the_oldest_is_overdue() {
        let start = Instant::now();
        let mut queue = VecDeque::from([1, 2, 3].map(|task| (start, task)));
        assert_eq!(take_next_task(&mut queue, start + MAX_FAIR_DELAY), Some(1));
        assert_eq!([(); 3].map(|()| take_next_task(&mut queue, start + 2 * MAX_FAIR_DELAY)), [Some(3), Some(2), None]);
    }
}
