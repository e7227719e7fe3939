//! A search of several cells, which reads each a slice at a time.

use qgate_audit::log::{Labels, Query};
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

/// What a node's `/api/log` would answer.
fn ask(site: &Site, query: &str) -> Result<Vec<Value>, String> {
    let (mut searcher, mut out) = (Local::new(site.source("a")), Vec::new());
    let query = Query::from_url_query(query).unwrap();
    let answered = qgate_audit::answer(&mut searcher, &query, &Labels::default(), &mut out);
    answered.map_err(|error| error.to_string())?;
    let lines = serde_json::Deserializer::from_slice(&out).into_iter::<Value>().map(Result::unwrap);
    // These two are about a folder's end, and any other note would fail its test.
    Ok(lines.filter(|line| line["gap"] != "ends" && line["gap"] != "unsigned").collect())
}

#[test]
fn pages_hold_every_match_once() {
    let (site, search) = (site(), "station=10.1.7.21:50004&to=2027-01-01T00:00:20Z&partial=true");
    let place = |line: &Value| (line["cell"].to_string(), line["index"].as_u64().unwrap());
    let (mut paged, mut cursor) = (Vec::new(), Some("newest".to_owned()));
    while let Some(text) = cursor {
        let mut page = ask(&site, &format!("{search}&last=77&cursor={text}")).unwrap();
        let last = page.pop_if(|line| line["cursor"].is_string());
        cursor = last.map(|line| line["cursor"].as_str().unwrap().to_owned());
        paged.extend(page.iter().map(place));
    }
    let mut all = Vec::from_iter(ask(&site, search).unwrap().iter().map(place));
    all.sort();
    paged.sort();
    assert!(all.len() > 300 && paged == all, "{} of {}", paged.len(), all.len());
}

#[test]
fn a_node_gathers_only_so_many_of_the_newest_lines() {
    let site = site();
    assert!(ask(&site, "last=100000000").unwrap_err().contains("at most 10000"));
    assert_eq!(ask(&site, "last=100000000&cell=dry").unwrap().len(), 9_000);
}
