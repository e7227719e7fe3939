//! `qgate bundle`

use std::path::PathBuf;
use std::process::ExitCode;

use qgate_config::keys::Bundle;

/// Write a folder for each node with the files that it needs, to be copied to /etc/qgate there
///
/// A bundle holds the plant file, the tags, station_ca, the public keys, the latest revision
/// and that node's secret keys. It holds no token.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// The folder in which each node gets a folder of its name
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// Only for this node, instead of all
    #[arg(long)]
    node: Vec<String>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    qgate_config::Rules::load_file(&args.plant)?;
    let bundle = Bundle::gather(&args.plant)?;
    let mut nodes = args.node;
    if nodes.is_empty() {
        nodes.extend(bundle.plant().nodes.iter().map(|node| node.name.clone()));
    }
    let mut secrets = 0;
    for node in &nodes {
        secrets += usize::from(bundle.write(node, &args.to.join(node))?);
    }
    println!(
        "Bundles written in {}: {}, of which {secrets} hold their node's secret key.",
        args.to.display(),
        nodes.len()
    );
    Ok(ExitCode::SUCCESS)
}
