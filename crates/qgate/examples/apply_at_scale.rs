//! Times `qgate apply` on many nodes under load, and checks that it costs no write.
//!
//! ```text
//! apply_at_scale target/release/qgate
//! ```

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use qgate_plant::Cluster;

#[derive(Parser)]
struct Args {
    /// The program to measure
    qgate: PathBuf,
    /// The plant and its load, as options of `qgate plant run`
    #[arg(
        long,
        allow_hyphen_values = true,
        default_value = "--cells 100 --groups 100 --deadline-ms 3000 --writes 1000 --polls 1000 --seconds 40"
    )]
    plant: String,
    /// How many revisions to apply
    #[arg(long, default_value_t = 5)]
    revisions: u32,
}

fn main() -> Result<()> {
    let Args { qgate, plant, revisions } = Args::parse();
    let mut cluster = Cluster::launch(&qgate, &plant)?;
    let file = cluster.scenario.plant_file();
    let (text, load) = (fs::read_to_string(&file)?, cluster.start_load()?);
    for number in 1..=revisions {
        let station = format!("name = 's{number}'\nhosts = ['127.0.0.0/8']\nwrite = ['*/*']");
        fs::write(&file, format!("{text}\n[[station]]\n{station}\n"))?;
        let started = Instant::now();
        let applied = Command::new(&qgate).arg("apply").arg(&file).arg("--reason=test").status()?;
        println!("It took {:.1} s.", started.elapsed().as_secs_f64());
        ensure!(applied.success(), "revision {number} didn't reach every node");
    }
    let report = cluster.finish(load)?;
    println!("{report}");
    ensure!(report.is_clean(), "a promise was broken");
    Ok(())
}
