//! Printing that can't abort the program.
//!
//! The standard macros panic if their stream is closed or its disk is full, perhaps halfway through
//! a change to the key folder. These take their place in this crate. The command finishes its work,
//! and then says that its output was lost.

use std::fmt::Arguments;
use std::io::{self, Write};
use std::sync::Mutex;

static FIRST_FAILURE: Mutex<Option<io::Error>> = Mutex::new(None);

macro_rules! println {
    ($($text:tt)*) => { $crate::output::print(format_args!("{}\n", format_args!($($text)*))) };
}

macro_rules! eprint {
    ($($text:tt)*) => { $crate::output::remark(format_args!($($text)*)) };
}

macro_rules! eprintln {
    ($($text:tt)*) => { eprint!("{}\n", format_args!($($text)*)) };
}

pub(crate) fn print(text: Arguments<'_>) {
    if let Err(error) = io::stdout().write_fmt(text) {
        FIRST_FAILURE.lock().expect("nothing panics with it").get_or_insert(error);
    }
}

/// There is nowhere to report that standard error has failed.
pub(crate) fn remark(text: Arguments<'_>) {
    _ = io::stderr().write_fmt(text);
}

/// Whether all that was printed has reached standard output.
pub(crate) fn check() -> io::Result<()> {
    FIRST_FAILURE.lock().expect("nothing panics with it").take().map_or(Ok(()), Err)
}
