//! Tests of the archive against real holders, over a simulated link and in virtual time.

mod absences;
mod airtime;
mod deletion;
mod on_demand;
mod pages;
mod readiness;
mod repair;
mod restore;
mod sealing;
mod sharing;
mod site;
mod space;
mod spreading;
mod verification;
mod weeks;
