//! Confines a panic in the code that interprets a write's content.
//!
//! A write is saved before it is applied, so a panic there would stop every server that replays the log.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};

thread_local! {
    static IS_CATCHING: Cell<bool> = const { Cell::new(false) };
}

/// Returns `None` if `compute` panics. `compute` must be deterministic, so that all servers agree on the result.
pub(crate) fn catch_panic<T>(compute: impl FnOnce() -> T) -> Option<T> {
    let was_catching = IS_CATCHING.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(compute));
    IS_CATCHING.set(was_catching);
    result.ok()
}

/// Makes every other panic abort the process. A node that has lost one of its threads would keep its epoch or its
/// vote without doing its work.
pub fn abort_on_uncaught_panic() {
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        report_panic(information);
        if !IS_CATCHING.get() {
            std::process::abort();
        }
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caught_panic_yields_none_and_ends_the_guard() {
        assert_eq!(catch_panic(|| IS_CATCHING.get()), Some(true));
        assert_eq!(catch_panic(|| panic!("deliberate")), None::<()>);
        assert!(!IS_CATCHING.get());
    }
}
