//! A search of several cells, which reads each a slice at a time.

use qgate_audit::search::{Bounds, Fate, Filter, Item, Kinds, Local, Request, Searcher};
use qgate_history::History;
use qgate_history::synthetic::Traffic;
use serde_json::Value;

use crate::site::Site;

/// Each cell's name and writes. The longest has more pages than one slice.
const CELLS: [(&str, u64); 3] = [("dry", 9_000), ("paint", 90_000), ("wash", 0)];

fn site() -> Site {
    let site = Site::new();
    site.open("a").close().unwrap();
    for (cell, writes) in CELLS {
        let (mut history, _) = History::open(&site.path("a/history").join(cell)).unwrap();
        history.append(Traffic::new(cell, writes, writes)).unwrap();
        history.sync().unwrap();
    }
    site
}

fn here(site: &Site, request: &Request) -> Vec<Item> {
    Local::new(site.source("a")).search(request).unwrap().map(Result::unwrap).collect()
}

fn on_node(site: &Site, request: &Request) -> Vec<Item> {
    let json = serde_json::to_string(request).unwrap();
    let query = String::from_iter(json.bytes().map(|byte| format!("%{byte:02x}")));
    let answer = site.serve("search", &format!("request={query}")).unwrap();
    let item = |line| serde_json::from_str::<Result<Item, String>>(line).unwrap().unwrap();
    answer.lines().map(item).collect()
}

/// A cell's entries and its end. No position may come before an entry that it covers.
fn found(items: &[Item], cell: &str) -> Vec<Value> {
    let (mut found, mut reached) = (Vec::new(), 0);
    for item in items {
        match item {
            Item::Entry(entry) if *entry.cell == *cell => assert!(entry.index >= reached),
            Item::Position(end) if *end.cell == *cell && end.is_last => {}
            Item::Position(position) if *position.cell == *cell => {
                reached = position.len;
                continue;
            }
            _ => continue,
        }
        found.push(serde_json::to_value(item).unwrap());
    }
    found
}

#[test]
fn each_cell_gives_what_it_gives_alone() {
    let site = site();
    let writes = |filter| Request { filter, ..Request::default() };
    let many = Filter { port: Some(50_004), ..Filter::default() };
    for mut request in [
        writes(Filter { outcome: Some(Fate::Dropped), ..Filter::default() }),
        writes(Filter { changes: true, ..many.clone() }),
        Request { last: Some(5_000), ..writes(many) },
        Request { kinds: Kinds::Events, ..Request::default() },
    ] {
        request.cells = CELLS.map(|(cell, _)| (cell.to_owned(), Bounds::default())).into();
        let together = [here(&site, &request), on_node(&site, &request)];
        for (cell, _) in CELLS {
            request.cells = [(cell.to_owned(), Bounds::default())].into();
            let alone = found(&here(&site, &request), cell);
            assert!(alone.len() > 1 || cell == "wash", "{request:?}");
            assert!(together.iter().all(|items| found(items, cell) == alone), "{request:?}");
        }
    }
}
