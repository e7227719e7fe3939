//! Builds a plant from the list of controllers that an engineer keeps in a spreadsheet.

mod entry;
mod sheet;

use std::collections::{HashMap, HashSet};

use self::entry::Entry;
use self::sheet::{Row, Sheet};
use crate::check::{Section, is_name_char};
use crate::{Cell, Controller, Node, Plant};

const PEER_PORT: u16 = 7400;
const ADMIN_PORT: u16 = 7401;
const STATION_PORT_FIRST: u16 = 6001;

/// Adds the controllers in `csv` to `base`, or updates those that it has. Nothing is removed.
///
/// A new cell whose rows name no nodes gets `default_nodes`, each `NAME`, `HOST` or `NAME=HOST`.
pub fn import(csv: &[u8], base: Plant, default_nodes: &[String]) -> Result<Imported, ImportError> {
    let Sheet { header, rows } = Sheet::read(csv, &["cell", "controller", "address"])?;
    let (columns, ignored_columns) = columns(&header)?;
    if rows.is_empty() {
        return Err(header.error("there is no controller under this header".into()));
    }
    let mut builder = Builder { plant: base, lines: HashMap::new() };
    for row in &rows {
        let added = Entry::new(&columns, row).and_then(|entry| builder.add(&entry, row.line));
        added.map_err(|message| row.error(message))?;
    }
    builder.seat_default_nodes(default_nodes)?;
    let ports_chosen = builder.choose_ports();
    builder.plant.check().map_err(|mistake| builder.error(mistake.section, mistake.message))?;
    Ok(Imported { plant: builder.plant, ignored_columns, ports_chosen })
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
}

/// A mistake in the list.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct ImportError {
    /// Counted from 1.
    pub line: u64,
    /// What is wrong, and how to put it right.
    pub message: String,
}

impl Row {
    fn error(&self, message: String) -> ImportError {
        ImportError { line: self.line, message }
    }
}

/// Each column's setting, or `None`; and the titles of the latter.
fn columns(header: &Row) -> Result<(Vec<Option<String>>, Vec<String>), ImportError> {
    let (mut columns, mut ignored) = (Vec::new(), Vec::new());
    for title in &header.fields {
        let column = Some(sheet::column(title)).filter(|column| entry::is_known(column));
        match &column {
            Some(name) if columns.contains(&column) => {
                let problem = format!("{title:?} is a second column for the {name}");
                return Err(header.error(format!("{problem}; rename or delete one")));
            }
            None if !title.is_empty() => ignored.push(title.clone()),
            _ => {}
        }
        columns.push(column);
    }
    Ok((columns, ignored))
}

struct Builder {
    plant: Plant,
    /// The line of the list that each part of the plant came from.
    lines: HashMap<Section, u64>,
}

impl Builder {
    fn add(&mut self, entry: &Entry, line: u64) -> Result<(), String> {
        let (cell_name, name) = (entry.name("cell")?, entry.name("controller")?);
        let nodes = self.nodes(&entry.nodes(), line)?;
        let c = position_or_push(&mut self.plant.cells, |cell| cell.name == cell_name);
        self.lines.entry(Section::Cell(c)).or_insert(line);
        let cell = &mut self.plant.cells[c];
        cell.name = cell_name;

        if let Some(hall) = entry.hall()? {
            let first = cell.hall.get_or_insert_with(|| hall.clone());
            if *first != hall {
                return Err(format!("cell {} is already in hall {first}; rename one", cell.name));
            }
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
        cell.controllers[k].name = name;
        entry.apply(&mut cell.controllers[k])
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

    fn seat_default_nodes(&mut self, default_nodes: &[String]) -> Result<(), ImportError> {
        for c in 0..self.plant.cells.len() {
            if has_nodes(&self.plant.cells[c]) {
                continue;
            }
            let line = self.lines[&Section::Cell(c)];
            let missing = "this cell has no nodes; add a column `nodes` with three hosts, or name \
                           three for all cells with --nodes";
            let nodes = self.nodes(default_nodes, line).and_then(|n| n.ok_or(missing.into()));
            self.plant.cells[c].nodes = nodes.map_err(|message| ImportError { line, message })?;
        }
        Ok(())
    }

    /// Gives out ports that are free in the whole plant, so that a station sent to the wrong node
    /// finds nothing there, rather than another controller.
    fn choose_ports(&mut self) -> usize {
        let own_ports = self.plant.nodes.iter().flat_map(|node| [node.peer_port, node.admin_port]);
        let station_ports = self.plant.controllers().map(|(.., controller)| controller.port);
        let taken: HashSet<u16> = own_ports.chain(station_ports).collect();
        let free = (STATION_PORT_FIRST..=u16::MAX).filter(|port| !taken.contains(port));
        let controllers = self.plant.cells.iter_mut().flat_map(|cell| &mut cell.controllers);
        let waiting = controllers.filter(|controller: &&mut Controller| controller.port == 0);
        waiting.zip(free).map(|(controller, port)| controller.port = port).count()
    }

    fn error(&self, section: Section, message: String) -> ImportError {
        ImportError { line: self.lines.get(&section).copied().unwrap_or(1), message }
    }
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
