//! Makes the tables of `docs/reference` from the code. With `UPDATE_EXPECT=1`, it rewrites them.

use std::collections::BTreeMap;
use std::fs;

use expect_test::expect_file;
use heck::ToKebabCase;
use qgate_chain::DropReason;
use qgate_config::{Cell, Controller, Node, Plant, Station};
use serde_json::{Value, json};
use syn::{Attribute, Expr, ExprLit, Field, Item, ItemEnum, Lit, Meta, Type};

use crate::metrics::{ROOT, every_metric};

#[test]
fn the_page_of_settings_is_current() {
    let items = items_in(&["config/src/plant.rs", "config/src/stations.rs"]);
    let table = |name, defaults, required| (name, settings(&items, name, &defaults, required));
    let tables = [
        table("Plant", json!(Plant::default()), &[]),
        table("Node", json!(Node::default()), &["name", "host", "peer_port", "admin_port"]),
        table("Cell", json!(Cell::default()), &["name", "nodes"]),
        table("Controller", json!(Controller::default()), &["name", "address", "port"]),
        table("Station", json!(Station::default()), &["name"]),
    ];
    expect_tables("settings", &tables);
}

#[test]
fn the_page_of_drop_reasons_is_current() {
    let items = items_in(&["chain/src/outcome.rs"]);
    let variants = &enum_named(&items, "DropReason").unwrap().variants;
    assert_eq!(variants.len(), DropReason::ALL.len());
    let rows = variants
        .iter()
        .zip(DropReason::ALL)
        .map(|(variant, reason)| [format!("`{}`", reason.name()), first_paragraph(&variant.attrs)]);
    expect_tables("drop-reasons", &[("DropReason", table(["`reason`", "meaning"], rows))]);
}

#[test]
fn the_page_of_metrics_is_current() {
    let served = every_metric();
    let rows = served.split("# HELP ").skip(1).map(|family| {
        let [help, kind, sample] = Vec::from_iter(family.lines().take(3))[..] else { panic!() };
        let (name, help) = help.split_once(' ').unwrap();
        let labels = sample.split(['{', ',']).filter_map(|label| Some(label.split_once('=')?.0));
        let labels = labels.filter(|it| !["node", "le"].contains(it)).map(|it| format!("`{it}`"));
        let kind = kind.rsplit(' ').next().unwrap();
        [format!("`{name}`"), kind.into(), Vec::from_iter(labels).join(", "), help.into()]
    });
    expect_tables("metrics", &[("render", table(["metric", "kind", "labels", "meaning"], rows))]);
}

/// Expects each table of a page after the line `<!-- made from NAME -->`.
fn expect_tables(page: &str, tables: &[(&str, String)]) {
    let path = format!("{ROOT}/docs/reference/{page}.md");
    let mut text = fs::read_to_string(&path).unwrap();
    for (name, table) in tables {
        let mark = format!("<!-- made from {name} -->\n");
        let start = text.find(&mark).expect(&mark) + mark.len();
        let old = text[start..].split_inclusive('\n').take_while(|line| line.starts_with('|'));
        text.replace_range(start..start + old.map(str::len).sum::<usize>(), table);
    }
    expect_file![path].assert_eq(&text);
}

fn table<const N: usize>(head: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let head = [head, ["---"; N]].map(|row| row.map(String::from));
    head.into_iter().chain(rows).map(|row| format!("| {} |\n", row.join(" | "))).collect()
}

fn settings(items: &[Item], section: &str, defaults: &Value, required: &[&str]) -> String {
    let fields = items.iter().find_map(|item| match item {
        Item::Struct(it) if it.ident == section => Some(&it.fields),
        _ => None,
    });
    let rows = fields.unwrap().iter().filter_map(|field| {
        let key = key_of(field)?;
        let default = match &defaults[&key] {
            _ if required.contains(&&*key) => "required".into(),
            Value::Null => "none".into(),
            value => format!("`{value}`"),
        };
        Some([format!("`{key}`"), default, first_paragraph(&field.attrs) + &choices(items, field)])
    });
    table(["key", "default", "meaning"], rows)
}

/// What a field is called in the file, unless it's not there or is a section of its own.
fn key_of(field: &Field) -> Option<String> {
    let mut options = BTreeMap::new();
    for attribute in field.attrs.iter().filter(|it| it.path().is_ident("serde")) {
        let parsed = attribute.parse_nested_meta(|option| {
            let value = option.value().and_then(|it| it.parse::<syn::LitStr>()).ok();
            options.insert(option.path.require_ident()?.to_string(), value.map(|it| it.value()));
            Ok(())
        });
        parsed.unwrap();
    }
    let key = options.remove("rename").flatten().or(field.ident.as_ref().map(|it| it.to_string()));
    let sections = ["node", "cell", "controller", "station"];
    key.filter(|key| !options.contains_key("skip") && !sections.contains(&&**key))
}

fn choices(items: &[Item], field: &Field) -> String {
    let Type::Path(kind) = &field.ty else { return String::new() };
    let choices = enum_named(items, &kind.path.segments[0].ident.to_string());
    let describe = |it: &syn::Variant| {
        format!(
            "<br>`\"{}\"`: {}",
            it.ident.to_string().to_kebab_case(),
            first_paragraph(&it.attrs)
        )
    };
    choices.into_iter().flat_map(|it| &it.variants).map(describe).collect()
}

fn enum_named<'a>(items: &'a [Item], name: &str) -> Option<&'a ItemEnum> {
    items.iter().find_map(|item| match item {
        Item::Enum(it) if it.ident == name => Some(it),
        _ => None,
    })
}

fn items_in(files: &[&str]) -> Vec<Item> {
    let read = |file| fs::read_to_string(format!("{ROOT}/crates/formats/{file}")).unwrap();
    files.iter().flat_map(|file| syn::parse_file(&read(file)).unwrap().items).collect()
}

fn first_paragraph(attributes: &[Attribute]) -> String {
    let lines = attributes.iter().filter_map(|attribute| match &attribute.meta {
        Meta::NameValue(doc) => match &doc.value {
            Expr::Lit(ExprLit { lit: Lit::Str(line), .. }) => Some(line.value()),
            _ => None,
        },
        _ => None,
    });
    lines.take_while(|line| !line.is_empty()).collect::<String>().trim().into()
}
