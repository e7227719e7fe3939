//! The auditor's commands, on folders that the tests fill with synthetic chains.

mod answers;
mod archive;
mod export;
mod feed;
mod labels;
mod log;
mod records;
mod site;
mod tamper;
