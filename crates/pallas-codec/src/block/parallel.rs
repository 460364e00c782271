//! Runs independent tasks on a few threads. Unlike those of a pool, they inherit the caller's priority.

use std::sync::atomic::{AtomicUsize, Ordering};

const MAX_THREAD_COUNT: usize = 4;

/// Returns the result of `run_task` for each of `items`, in order.
pub fn map_in_parallel<T: Sync, R: Send>(items: &[T], run_task: impl Fn(&T) -> R + Sync) -> Vec<R> {
    map_with_state(items, || (), |(), item| run_task(item))
}

/// As [`map_in_parallel`], but each thread has a state from `create_state`.
pub fn map_with_state<T: Sync, S, R: Send>(
    items: &[T],
    create_state: impl Fn() -> S + Sync,
    run_task: impl Fn(&mut S, &T) -> R + Sync,
) -> Vec<R> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let next_index = AtomicUsize::new(0);
    let run_tasks = || {
        let mut state = create_state();
        let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        Vec::from_iter(indexes.map_while(|index| Some((index, run_task(&mut state, items.get(index)?)))))
    };
    let mut results = std::thread::scope(|scope| {
        let thread_count = core_count.min(MAX_THREAD_COUNT).min(items.len());
        let threads: Vec<_> = (1..thread_count).map(|_| scope.spawn(run_tasks)).collect();
        let mut results = run_tasks();
        for thread in threads {
            results.extend(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        results
    });
    results.sort_unstable_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}
