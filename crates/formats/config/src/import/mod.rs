//! Builds a plant from the list of controllers that an engineer keeps in a spreadsheet.

mod addresses;
mod columns;
mod entry;
mod pool;

use std::collections::{BTreeMap, HashMap, HashSet};

pub use self::addresses::AddressRange;
use self::columns::Columns;
use self::entry::{Entry, hyphenated, plain_name};
pub use self::pool::Machine;
use self::pool::Pool;
use crate::check::{Checked, Section, is_name_char};
use crate::limits::CONTROLLERS_MAX;
use crate::sheet::{Sheet, SheetError};
use crate::values::ip_of;
use crate::{Cell, Controller, Defaults, Node, Plant, RuleMode};

const PEER_PORT: u16 = 7400;
const ADMIN_PORT: u16 = 7401;
const STATION_PORT_FIRST: u16 = 6001;

/// What to do beyond what the list says.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Where to place new cells whose rows name no nodes.
    pub pool: Vec<Machine>,
    /// Where to take source addresses from, for the listed cells that have none.
    pub source_addresses: Vec<AddressRange>,
    /// Make each listed controller's own address its floating address.
    pub keep_addresses: bool,
    /// What each new cell does about the station rules.
    pub rules: RuleMode,
    /// The titles of columns to leave out.
    pub ignore: Vec<String>,
    /// What a new controller inherits in the file that it is added to.
    pub defaults: Defaults,
}

/// Adds the controllers in `csv` to `base`, or updates those that it has. Nothing is removed.
pub fn import(csv: &[u8], base: Plant, options: &Options) -> Result<Imported, SheetError> {
    let sheet = Sheet::read(csv, &["cell", "controller", "address"], columns::alias)?.whole()?;
    if sheet.rows.is_empty() {
        return Err(sheet.header.error("there is no controller under this header".into()));
    }
    if let Some(row) = sheet.rows.get(CONTROLLERS_MAX) {
        return Err(row.error(format!("the limit is {CONTROLLERS_MAX} controllers in a plant")));
    }
    let columns = Columns::of(&sheet, &options.ignore)?;
    let known_cells = base.cells.len();
    let mut builder = Builder { plant: base, ..Builder::default() };
    for row in &sheet.rows {
        let added = Entry::new(&columns.names, row)
            .and_then(|entry| builder.add(&entry, row.line, options));
        added.map_err(|message| row.error(message))?;
    }
    builder.plant.cells[known_cells..].iter_mut().for_each(|cell| cell.rules = options.rules);
    let ports_chosen = builder.choose_ports();
    builder.complete(options, known_cells).map_err(|mistake| {
        let line = builder.lines.get(&mistake.section).copied().unwrap_or(sheet.header.line);
        SheetError { line, message: mistake.message }
    })?;
    let Builder { plant, respelled, .. } = builder;
    Ok(Imported { plant, ignored_columns: columns.left_out, ports_chosen, respelled })
}

/// A checked plant, and what its author should know about how it was made.
#[derive(Debug)]
pub struct Imported {
    /// The plant.
    pub plant: Plant,
    /// The titles of the columns that mean nothing to a plant file.
    pub ignored_columns: Vec<String>,
    /// How many controllers had no station port, and were given a free one.
    pub ports_chosen: usize,
    /// The names that lost more than their spaces, each with what it became.
    pub respelled: BTreeMap<String, String>,
}

#[derive(Default)]
struct Builder {
    plant: Plant,
    /// The line of the list that each part of the plant came from.
    lines: HashMap<Section, u64>,
    /// How the list spells each cell, by its position.
    cell_spellings: HashMap<usize, String>,
    respelled: BTreeMap<String, String>,
}

impl Builder {
    fn add(&mut self, entry: &Entry, line: u64, options: &Options) -> Result<(), String> {
        let spelling = entry.required("cell")?;
        let (cell_name, name) = (self.name(spelling), self.name(entry.required("controller")?));
        let hall = entry.optional("hall")?.map(|hall| self.name(hall));
        let nodes = self.nodes(&entry.nodes(), line)?;
        let c = position_or_push(&mut self.plant.cells, |cell| cell.name == cell_name);
        self.lines.entry(Section::Cell(c)).or_insert(line);
        let first = self.cell_spellings.entry(c).or_insert_with(|| spelling.to_owned());
        if hyphenated(first) != hyphenated(spelling) {
            let problem = format!("{spelling:?} and {first:?} would both be cell {cell_name}");
            return Err(format!("{problem}; spell them alike, or rename one"));
        }
        let cell = &mut self.plant.cells[c];
        cell.name = cell_name;

        if !agree(&mut cell.hall, hall) {
            let first = cell.hall.as_deref().unwrap_or_default();
            return Err(format!("cell {} is already in hall {first}; rename one", cell.name));
        }
        if !agree(&mut cell.source_address, entry.source_address()?) {
            return Err(format!("cell {} has another source_address; give it one", cell.name));
        }
        if let Some(nodes) = nodes {
            if has_nodes(cell) && cell.nodes != nodes {
                let first = cell.nodes.join(", ");
                return Err(format!("cell {} is already on {first}; name the same", cell.name));
            }
            cell.nodes = nodes;
        }

        let k = position_or_push(&mut cell.controllers, |controller| controller.name == name);
        if let Some(first) = self.lines.insert(Section::Controller(c, k), line) {
            return Err(format!("line {first} already lists {name} in this cell; rename one"));
        }
        let controller = &mut cell.controllers[k];
        if controller.name.is_empty() {
            controller.clone_from(options.defaults.of(&cell.name));
        }
        let own = ip_of(&controller.address.host);
        let kept = controller.floating_address.filter(|&floating| Some(floating) == own);
        controller.name = name;
        entry.apply(controller)?;
        let Some(kept) = kept.filter(|_| ip_of(&controller.address.host) != own) else {
            return Ok(());
        };
        match entry.optional("floating_address")? {
            Some(_) => {}
            None if options.keep_addresses => controller.floating_address = None,
            None => {
                return Err(format!(
                    "stations reach this controller at its old address, {kept}; give the row the \
                     floating_address that they are to use, or add --keep-addresses for its new one"
                ));
            }
        }
        Ok(())
    }

    fn name(&mut self, text: &str) -> String {
        let name = plain_name(text);
        if name != hyphenated(text) {
            self.respelled.insert(text.to_owned(), name.clone());
        }
        name
    }

    /// Finds or adds three nodes, and returns their names.
    fn nodes(&mut self, given: &[String], line: u64) -> Result<Option<[String; 3]>, String> {
        match given {
            [] => Ok(None),
            [a, b, c] => Ok(Some([self.node(a, line)?, self.node(b, line)?, self.node(c, line)?])),
            _ => Err(format!("{} nodes are named for this cell; name exactly three", given.len())),
        }
    }

    fn node(&mut self, given: &str, line: u64) -> Result<String, String> {
        if let Some(node) = self.plant.nodes.iter().find(|n| n.name == given || n.host == given) {
            return Ok(node.name.clone());
        }
        let host_as_name = given.replace(|c| !is_name_char(c), "-");
        let (name, host) = given.split_once('=').unwrap_or((&host_as_name, given));
        let n = position_or_push(&mut self.plant.nodes, |node| node.name == name);
        let node = &mut self.plant.nodes[n];
        if node.name.is_empty() {
            let loopback = host.parse().ok().filter(std::net::IpAddr::is_loopback);
            *node = Node {
                name: name.to_owned(),
                host: host.to_owned(),
                bind: loopback.unwrap_or(node.bind),
                peer_port: PEER_PORT,
                admin_port: ADMIN_PORT,
            };
            self.lines.insert(Section::Node(n), line);
        } else if node.host != host {
            return Err(format!("node {name} is already at {}; give it one host", node.host));
        }
        Ok(node.name.clone())
    }

    fn complete(&mut self, options: &Options, known_cells: usize) -> Checked {
        self.plant.check_size()?;
        self.place_cells(&options.pool)?;
        let is_listed = |section| self.lines.contains_key(&section);
        if options.keep_addresses {
            addresses::float_device_addresses(&mut self.plant, is_listed)?;
        }
        let ranges = &options.source_addresses;
        addresses::choose_source_addresses(&mut self.plant, ranges, is_listed, known_cells)?;
        self.plant.check()
    }

    fn place_cells(&mut self, machines: &[Machine]) -> Checked {
        let is_unplaced = |&c: &usize| !has_nodes(&self.plant.cells[c]);
        let unplaced: Vec<_> = (0..self.plant.cells.len()).filter(is_unplaced).collect();
        let Some(&first) = unplaced.first() else { return Ok(()) };
        let (known, mut nodes) = (self.plant.nodes.len(), Vec::new());
        for Machine { node, hall } in machines {
            match self.node(node, self.lines[&Section::Cell(first)]) {
                Ok(name) => nodes.push((hall.clone(), name)),
                Err(message) => return Section::Cell(first).fail("nodes", message),
            }
        }
        let mut pool = Pool::new(&self.plant, nodes);
        for c in unplaced {
            let cell = &mut self.plant.cells[c];
            let Some(nodes) = pool.place(&cell.hall, cell.controllers.len()) else {
                let message = "this cell has no nodes; add a column `nodes` with three hosts, or \
                               give at least three for its hall with --nodes or --machines";
                return Section::Cell(c).fail("nodes", message);
            };
            cell.nodes = nodes;
        }
        // A machine that got no cell would only show as an unreachable node.
        let used: HashSet<_> = self.plant.cells.iter().flat_map(|cell| &cell.nodes).collect();
        let added = self.plant.nodes.split_off(known);
        self.plant.nodes.extend(added.into_iter().filter(|node| used.contains(&node.name)));
        Ok(())
    }

    /// Gives out ports that are free in the whole plant, so that a station sent to the wrong node
    /// finds nothing there, rather than another controller.
    fn choose_ports(&mut self) -> usize {
        let own_ports = self.plant.nodes.iter().flat_map(|node| [node.peer_port, node.admin_port]);
        let own_ports = own_ports.chain([PEER_PORT, ADMIN_PORT]);
        let station_ports = self.plant.controllers().map(|(.., controller)| controller.port);
        let taken: HashSet<u16> = own_ports.chain(station_ports).collect();
        let free = (STATION_PORT_FIRST..=u16::MAX).filter(|port| !taken.contains(port));
        let controllers = self.plant.cells.iter_mut().flat_map(|cell| &mut cell.controllers);
        let waiting = controllers.filter(|controller: &&mut Controller| controller.port == 0);
        waiting.zip(free).map(|(controller, port)| controller.port = port).count()
    }
}

/// Takes on `given`, unless another value is set.
fn agree<T: PartialEq>(setting: &mut Option<T>, given: Option<T>) -> bool {
    if setting.is_none() {
        *setting = given;
        return true;
    }
    given.is_none() || given == *setting
}

fn has_nodes(cell: &Cell) -> bool {
    cell.nodes.iter().any(|name| !name.is_empty())
}

fn position_or_push<T: Default>(items: &mut Vec<T>, wanted: impl Fn(&T) -> bool) -> usize {
    items.iter().position(wanted).unwrap_or_else(|| {
        items.push(T::default());
        items.len() - 1
    })
}
