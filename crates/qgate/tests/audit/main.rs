//! The auditor's commands, on folders that the tests fill with synthetic chains.

mod answers;
mod archive;
mod export;
mod feed;
mod labels;
mod log;
mod many_cells;
mod records;
mod site;
mod tallies;
mod tamper;
