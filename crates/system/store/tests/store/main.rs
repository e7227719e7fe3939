//! The store on a real disk, driven as an event loop drives it.

mod catch_up;
mod copies;
mod crashes;
mod disk;
mod flushes;
mod format;
mod rig;
mod sealing;
mod services;
mod signatures;
mod startup;
mod trio;
mod vouching;
