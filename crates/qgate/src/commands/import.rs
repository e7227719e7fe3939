//! `qgate import`

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, anyhow, bail};
use qgate_config::import::{AddressRange, Imported, Machine, Options, import};
use qgate_config::sheet::SheetError;
use qgate_config::{PlantFiles, RuleMode, read_limited};

/// Print a plant file made from a spreadsheet's list of controllers
///
/// The list needs the columns cell, controller and address. It may also have hall, nodes,
/// source_address, device_port, station_port and any setting of a controller.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The list, saved as CSV
    csv: PathBuf,
    /// Three or more nodes to spread the cells over: each NAME=HOST, HOST or a known NAME
    #[arg(long, value_delimiter = ',', value_name = "A,B,C")]
    nodes: Vec<String>,
    /// Like --nodes, from a list with the columns name, host and perhaps hall
    #[arg(long, value_name = "CSV")]
    machines: Option<PathBuf>,
    /// Free addresses on the controllers' networks, from which each listed cell gets a source_address
    #[arg(long, value_delimiter = ',', value_name = "FIRST-LAST")]
    source_addresses: Vec<AddressRange>,
    /// Let new cells go without a source_address, on a network that can't move one
    #[arg(long)]
    no_source_address: bool,
    /// Have the nodes answer stations at each listed controller's own address, so that no station changes
    #[arg(long)]
    keep_addresses: bool,
    /// Give each new cell rules = "report", so that it denies nothing while its rules are learnt
    #[arg(long)]
    learn_rules: bool,
    /// Leave out the column with this title
    #[arg(long, value_name = "TITLE")]
    ignore: Vec<String>,
    /// Print this plant file with the list added to it. Its ports, comments and defaults stay
    #[arg(long, value_name = "PLANT")]
    onto: Option<PathBuf>,
    /// Change the files of --onto, and print nothing
    #[arg(long, requires = "onto")]
    write: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args {
        csv,
        nodes,
        machines,
        source_addresses,
        no_source_address,
        keep_addresses,
        learn_rules,
        ignore,
        onto,
        write,
    } = args;
    let mut pool: Vec<_> = nodes.into_iter().map(|node| Machine { node, hall: None }).collect();
    if let Some(list) = machines {
        pool.extend(read_list(&list, Machine::read_list)?);
    }
    let rules = if learn_rules { RuleMode::Report } else { RuleMode::Enforce };
    let files = onto.as_deref().map(PlantFiles::load).transpose()?;
    let (base, defaults) =
        files.as_ref().map(|it| (it.plant().clone(), it.defaults())).unwrap_or_default();
    let options = Options { pool, source_addresses, keep_addresses, rules, ignore, defaults };
    let known_cells = base.cells.len();
    let imported = read_list(&csv, |bytes| import(bytes, base, &options))?;
    let lacking = imported.plant.cells[known_cells..].iter().find(|it| it.needs_source_address());
    if let Some(cell) = lacking.filter(|_| !no_source_address) {
        // Only the plant knows which addresses are free, and a wrong guess would take a host's.
        bail!(
            "cell {} needs a source address to keep its writes in order through a stall of the \
             network; name free IPv4 addresses on its controllers' network with --source-addresses \
             FIRST-LAST or in a column source_address, or add --no-source-address",
            cell.name
        );
    }

    write_notes(&imported);
    super::init::warn_about(&imported.plant);
    let Some(mut files) = files else {
        io::stdout().write_all(imported.plant.to_toml().as_bytes())?;
        return Ok(ExitCode::SUCCESS);
    };
    let changes = files.update(&imported.plant)?;
    if write {
        files.save()?;
    } else if let Some(change) = changes.iter().find(|it| Some(&it.path) != onto.as_ref()) {
        let (subject, path) = (&change.subject, change.path.display());
        bail!("{subject} belongs in the included file {path}; add --write to change that");
    } else {
        io::stdout().write_all(&files.main_file())?;
    }
    let (changed, added): (Vec<_>, Vec<_>) = changes.iter().partition(|it| it.setting.is_some());
    changed.iter().for_each(|change| eprintln!("note: {change}"));
    eprintln!("note: sections added: {}, settings changed: {}", added.len(), changed.len());
    Ok(ExitCode::SUCCESS)
}

fn read_list<T>(
    path: &Path,
    parse: impl FnOnce(&[u8]) -> Result<T, SheetError>,
) -> anyhow::Result<T> {
    let bytes = read_limited(path).with_context(|| format!("can't read {}", path.display()))?;
    parse(&bytes).map_err(|error| anyhow!("{}, {error}", path.display()))
}

fn write_notes(Imported { plant, ignored_columns, ports_chosen, respelled }: &Imported) {
    if !ignored_columns.is_empty() {
        eprintln!("note: left out the columns {ignored_columns:?}");
    }
    for (text, name) in respelled {
        eprintln!("note: {text:?} is named {name}");
    }
    if *ports_chosen > 0 {
        eprintln!(
            "note: station ports chosen: {ports_chosen}. Import later lists --onto this plant to \
             keep them."
        );
    }
    let exposed = plant.cells.iter().filter(|cell| cell.needs_source_address()).count();
    if exposed > 0 {
        eprintln!(
            "note: cells without a source_address: {exposed}. Their writes stay in order only \
             through stalls shorter than transit_max_ms, so state that in the plant file."
        );
    }
    if let Some(question) = plant.question_about_timeouts() {
        eprintln!("note: {question}.");
    }
    let controllers = plant.cells.iter().flat_map(|cell| &cell.controllers);
    let fixed = controllers.filter(|controller| controller.floating_address.is_none()).count();
    if fixed > 0 {
        eprintln!(
            "note: controllers without a floating_address: {fixed}. A station that knows one \
             address loses them with that node. Add the column, or --keep-addresses."
        );
    }
}
