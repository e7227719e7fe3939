//! Real nodes, driven as stations, intruders and operators would drive them.

mod audit;
mod backlogs;
mod lifecycle;
mod peers;
mod rig;
mod stations;
