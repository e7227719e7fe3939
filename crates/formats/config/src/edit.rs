//! Changes a plant's files as a careful person would. Only the lines of the changed settings differ,
//! and new nodes and cells go at the end of the main file.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::{fmt, io};

use qgate_text::Style;
use toml::Table;
use toml_edit::{ArrayOfTables, DocumentMut, Item, TableLike, Value};

use crate::canonical::{beyond, table, without_defaults};
use crate::defaults::Defaults;
use crate::{Cell, Controller, Plant, PlantError};

/// A plant file and those that it includes, in memory until they are [saved](Self::save).
pub struct PlantFiles {
    /// The main file comes first.
    files: Vec<PlantFile>,
    plant: Plant,
}

struct PlantFile {
    path: PathBuf,
    on_disk: Vec<u8>,
    style: Style,
    document: DocumentMut,
    is_changed: bool,
}

/// One change to a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The file.
    pub path: PathBuf,
    /// The node, the cell or the `CELL/CONTROLLER`.
    pub subject: String,
    /// The setting with its old value, or `None` if the subject is new.
    pub setting: Option<String>,
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let setting = self.setting.as_deref().unwrap_or("added");
        write!(f, "{}: {}: {setting}", self.path.display(), self.subject)
    }
}

impl PlantFiles {
    /// Reads and checks the plant file at `path`.
    pub fn load(path: &Path) -> Result<Self, PlantError> {
        let included = Plant::load_as_written(path)?.include;
        let paths = included.iter().map(|name| path.with_file_name(name));
        let files = [path.to_owned()].into_iter().chain(paths).map(PlantFile::load);
        let files = files.collect::<Result<Vec<_>, _>>()?;
        Ok(Self { plant: plant_of(&files)?, files })
    }

    /// What the files now say, with its paths as they are written.
    pub fn plant(&self) -> &Plant {
        &self.plant
    }

    /// The settings that a new controller would inherit.
    pub fn defaults(&self) -> Defaults {
        let settings = |section: &dyn TableLike| -> Table {
            let values = section.iter().filter(|(key, _)| !SECTIONS.contains(key));
            let values = values.filter_map(|(key, it)| Some((key, it.clone().into_value().ok()?)));
            let line = |(key, it): (_, Value)| format!("{key} = {}\n", it.decorated("", ""));
            String::from_iter(values.map(line)).parse().expect("the plant has been read from them")
        };
        let cells = self.files.iter().flat_map(|file| sections(file.document.as_table(), "cell"));
        Defaults::new(&settings(self.files[0].document.as_table()), cells.map(settings))
    }

    /// Adds the nodes, cells and controllers that only `wanted` has, and gives the cells and
    /// controllers its settings. It fails if the files would then not make a sound plant.
    pub fn update(&mut self, wanted: &Plant) -> Result<Vec<Change>, PlantError> {
        let (defaults, mut changes) = (self.defaults(), Vec::new());
        for node in wanted.nodes.iter().filter(|it| self.plant.node(&it.name).is_none()) {
            changes.push(self.files[0].append("node", &node.name, &without_defaults(node)));
        }
        for cell in &wanted.cells {
            let bare = |cell: &Cell| Cell { controllers: Vec::new(), ..cell.clone() };
            let old = self.plant.cell(&cell.name);
            if old == Some(cell) {
                continue;
            } else if old.is_none() {
                let settings = without_defaults(&bare(cell));
                changes.push(self.files[0].append("cell", &cell.name, &settings));
            }
            let (path, section) = (self.files.iter_mut())
                .find_map(|file| file.cell_to_change(&cell.name))
                .expect("one of the files has each cell");
            let mut note = |subject: &str, setting| {
                changes.push(Change { path: path.to_owned(), subject: subject.into(), setting });
            };
            let settings = old.map(|old| set_all(section, &table(&bare(old)), &table(&bare(cell))));
            settings.into_iter().flatten().for_each(|it| note(&cell.name, Some(it)));
            for controller in &cell.controllers {
                let (name, wanted) = (&controller.name, table(controller));
                let subject = format!("{}/{name}", cell.name);
                if let Some(old) = old.and_then(|cell| cell.controller(name)) {
                    let own = find(section, "controller", name).expect("its cell has it");
                    let settings = set_all(own, &table(old), &wanted);
                    settings.into_iter().for_each(|it| note(&subject, Some(it)));
                } else {
                    let inherited = table(defaults.of(&cell.name));
                    push(section, "controller", new_section(&beyond(&inherited, controller)));
                    note(&subject, None);
                }
            }
        }
        self.plant = plant_of(&self.files)?;
        Ok(changes)
    }

    /// The main file as it would be saved.
    pub fn main_file(&self) -> Vec<u8> {
        self.files[0].bytes()
    }

    /// Replaces each changed file at one stroke, and keeps its owner and mode. It replaces none if
    /// one is read-only, or has changed since it was read.
    pub fn save(self) -> io::Result<()> {
        let changed = || self.files.iter().filter(|file| file.is_changed);
        let steps = [PlantFile::check_writable, PlantFile::save];
        for (step, file) in steps.iter().flat_map(|step| changed().map(move |file| (step, file))) {
            step(file).map_err(|cause| {
                let path = file.path.display();
                io::Error::new(cause.kind(), format!("can't write {path}: {cause}"))
            })?;
        }
        Ok(())
    }
}

const SECTIONS: [&str; 4] = ["node", "cell", "controller", "station"];

fn plant_of(files: &[PlantFile]) -> Result<Plant, PlantError> {
    Plant::load_with(&files[0].path, &|path| {
        let file = files.iter().find(|file| file.path == path).ok_or(io::ErrorKind::NotFound)?;
        Ok(qgate_text::decode(&file.bytes()))
    })
}

impl PlantFile {
    fn load(path: PathBuf) -> Result<Self, PlantError> {
        let unreadable = |cause| PlantError::Unreadable { path: path.clone(), cause };
        let on_disk = qgate_text::read_limited(&path).map_err(unreadable)?;
        let (text, style) = Style::read(&on_disk);
        let document = text.parse().map_err(|error| unreadable(io::Error::other(error)))?;
        Ok(Self { path, on_disk, style, document, is_changed: false })
    }

    fn bytes(&self) -> Vec<u8> {
        match self.is_changed {
            true => self.style.write(&self.document.to_string()),
            false => self.on_disk.clone(),
        }
    }

    fn cell_to_change(&mut self, name: &str) -> Option<(&Path, &mut dyn TableLike)> {
        let cell = find(self.document.as_table_mut(), "cell", name)?;
        self.is_changed = true;
        Some((&self.path, cell))
    }

    /// Adds a section after all others, and after the comments that end the file.
    fn append(&mut self, heading: &str, name: &str, settings: &Table) -> Change {
        let mut section = new_section(settings);
        if !self.document.get(heading).is_some_and(Item::is_array) {
            let comments = self.document.trailing().as_str().unwrap_or_default();
            let line_end = if comments.is_empty() || comments.ends_with('\n') { "" } else { "\n" };
            section.decor_mut().set_prefix(format!("{comments}{line_end}\n"));
            self.document.set_trailing("");
        }
        // Sections of one position are written in the order of their headings, so cells come last.
        section.set_position(Some(isize::MAX - isize::from(heading != "cell")));
        push(self.document.as_table_mut(), heading, section);
        self.is_changed = true;
        Change { path: self.path.clone(), subject: name.to_owned(), setting: None }
    }

    fn check_writable(&self) -> io::Result<()> {
        // A rename would pass over the file's mode, and so would root.
        if fs::metadata(&self.path)?.permissions().readonly() {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, "it is read-only"));
        }
        File::options().append(true).open(&self.path)?;
        match qgate_text::read_limited(&self.path)? == self.on_disk {
            true => Ok(()),
            false => Err(io::Error::other("it has just been changed; try again")),
        }
    }

    fn save(&self) -> io::Result<()> {
        // A link stays a link.
        let path = self.path.canonicalize()?;
        let old = fs::metadata(&path)?;
        let fill = |file: &mut File| {
            // Only root can give a file away, but its group's other members can keep the group.
            _ = fchown(&*file, None, Some(old.gid()));
            _ = fchown(&*file, Some(old.uid()), None);
            file.set_permissions(old.permissions())?;
            io::Write::write_all(file, &self.bytes())
        };
        qgate_durable::replace(&path, qgate_durable::PRIVATE, fill).map(drop)
    }
}

/// The sections under a heading, which TOML also allows as a list in brackets.
fn sections<'a>(parent: &'a dyn TableLike, heading: &str) -> Vec<&'a dyn TableLike> {
    match parent.get(heading) {
        Some(Item::ArrayOfTables(all)) => all.iter().map(|it| it as _).collect(),
        Some(Item::Value(Value::Array(all))) => {
            all.iter().filter_map(Value::as_inline_table).map(|it| it as _).collect()
        }
        _ => Vec::new(),
    }
}

fn find<'a>(
    parent: &'a mut dyn TableLike,
    heading: &str,
    name: &str,
) -> Option<&'a mut dyn TableLike> {
    let is_it = |it: &&dyn TableLike| it.get("name").and_then(Item::as_str) == Some(name);
    let position = sections(parent, heading).iter().position(is_it)?;
    parent.get_mut(heading)?.get_mut(position)?.as_table_like_mut()
}

fn push(parent: &mut dyn TableLike, heading: &str, section: toml_edit::Table) {
    if parent.get(heading).is_none() {
        parent.insert(heading, Item::ArrayOfTables(ArrayOfTables::new()));
    }
    match parent.get_mut(heading) {
        Some(Item::ArrayOfTables(all)) => all.push(section),
        Some(Item::Value(Value::Array(all))) => all.push(section.into_inline_table()),
        _ => unreachable!("a sound plant has lists there"),
    }
}

fn new_section(settings: &Table) -> toml_edit::Table {
    settings.iter().map(|(key, value)| (key, written(value))).collect()
}

fn written(value: &toml::Value) -> Value {
    value.to_string().parse().expect("both crates have the same TOML")
}

/// Writes the settings that differ, and describes each.
fn set_all(section: &mut dyn TableLike, old: &Table, wanted: &Table) -> Vec<String> {
    let changed = wanted.iter().filter(|&(key, value)| old.get(key) != Some(value));
    let describe = |(key, value): (&String, _)| {
        set(section, key, written(value));
        let old = old.get(key).map(|old| format!(" (was {old})")).unwrap_or_default();
        format!("{key} = {value}{old}")
    };
    changed.map(describe).collect()
}

fn set(section: &mut dyn TableLike, key: &str, mut value: Value) {
    if let Some(old) = section.get_mut(key) {
        old.as_value().inspect(|old| *value.decor_mut() = old.decor().clone());
        return *old = value.into();
    }
    let before_name = section.key("name").and_then(|it| it.leaf_decor().prefix()?.as_str());
    let indent = before_name.and_then(|it| it.rsplit('\n').next()).unwrap_or_default().to_owned();
    section.insert(key, value.into());
    section.key_mut(key).expect("it has just been set").leaf_decor_mut().set_prefix(indent);
}

impl Controller {
    /// This controller with one more `setting`, such as `timeout_ms = 4000`, if that is sound.
    pub fn with(&self, setting: &str) -> Result<Self, String> {
        let mut settings = table(self);
        settings.extend(setting.parse::<Table>().map_err(|error| crate::file::explain(&error))?);
        let changed = settings.try_into().map_err(|error| crate::file::explain(&error))?;
        crate::check::check_controller(crate::check::Section::Top, &changed)
            .map_err(|it| it.message)?;
        Ok(changed)
    }
}
