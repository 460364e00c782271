//! Replaces the standard printing macros, which panic on a full disk or a closed pipe, and so abort the process.

use std::fmt::Arguments;
use std::io::{ErrorKind, Write};

/// A message that cannot be written has nowhere else to go, and must not change the command's result.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        let _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($argument)*)));
    }};
}

macro_rules! println {
    () => { println!("") };
    ($($argument:tt)*) => { $crate::output::print_line(format_args!($($argument)*)) };
}

/// Exits with code 1 if the standard output does not take `line`.
pub fn print_line(line: Arguments) {
    if let Err(error) = writeln!(std::io::stdout(), "{line}") {
        if error.kind() != ErrorKind::BrokenPipe {
            eprintln!("error: cannot write to the standard output: {error}");
        }
        std::process::exit(1);
    }
}
