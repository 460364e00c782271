//! The readers of the file formats that `pallas import` accepts.

pub mod trace;
