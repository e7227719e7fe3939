//! Declaring a node lost, and audit queries.

use std::io::{self, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use qgate_admin::{Client, ClientError, Objection};
use qgate_audit::search::{Bounds, Remote, Request, Searcher};
use qgate_config::Role;

use crate::rig::Rig;

fn declare(client: &Client, rig: &Rig, accept_loss: bool) -> Vec<Result<(), Objection>> {
    let cells: Vec<_> = rig.plant.cells.iter().collect();
    client.declare_lost("c", &cells, accept_loss).into_iter().map(|(_, verdict)| verdict).collect()
}

fn declared(rig: &Rig) -> [Vec<String>; 2] {
    [0, 1].map(|node| {
        let mut cells = std::mem::take(&mut *rig.backends[node].declared.lock().unwrap());
        cells.sort();
        cells
    })
}

#[test]
fn a_loss_is_declared_only_where_both_survivors_agree() {
    let mut rig = Rig::start();
    let admin = Client::admin(&rig.plant).unwrap();
    assert!(matches!(declare(&admin, &rig, true)[0], Err(Objection::Running(_))));
    rig.backends[2].is_stuck.store(true, Ordering::Relaxed);
    assert!(matches!(declare(&admin, &rig, true)[0], Err(Objection::Running(_))));
    rig.servers[2] = None;
    assert!(declare(&Client::new(&rig.plant).unwrap(), &rig, true).iter().all(Result::is_err));
    assert!(declared(&rig).iter().all(Vec::is_empty));

    *rig.backends[1].refuses_cell.lock().unwrap() = Some("c1".into());
    let verdicts = declare(&admin, &rig, false);
    let objection = verdicts[0].as_ref().unwrap_err().to_string();
    assert_eq!(objection, "nothing changed: asking b: my disk is old");
    assert_eq!(declared(&rig), [["c2"]; 2]);

    assert!(declare(&admin, &rig, true).iter().all(Result::is_ok));
    assert_eq!(declared(&rig), [["c1", "c2"]; 2]);

    rig.servers[1] = None;
    assert!(matches!(declare(&admin, &rig, true)[0], Err(Objection::Rehearsal(..))));
    assert!(declared(&rig)[0].is_empty());
}

#[test]
fn an_audit_answer_arrives_whole_or_fails() {
    let rig = Rig::start();
    let client = Client::new(&rig.plant).unwrap();
    let read = |route| client.audit("a", route, "cell=c1").map(io::read_to_string);
    assert_eq!(read("export").unwrap().unwrap(), "a cell=c1");
    assert_eq!(read("long").unwrap().unwrap().len(), 1 << 20);
    assert!(!matches!(read("torn"), Ok(Ok(_))));
    assert!(matches!(read("other"), Err(ClientError::Refused(why)) if why == "no such route"));
}

#[test]
fn queries_are_bounded_and_end_with_their_callers() {
    let rig = Rig::start();
    let client = Client::new(&rig.plant).unwrap();
    let mut open: Vec<_> = (0..16).map(|_| client.audit("a", "endless", "").unwrap()).collect();
    assert!(matches!(client.audit("a", "export", ""), Err(ClientError::Failed(_))));
    for route in ["feed", "heads"] {
        assert!(client.audit("a", route, "").is_ok(), "searches have shut out the {route}");
    }
    assert_eq!(open[0].read(&mut [0]).unwrap(), 1);

    drop(open);
    // Each report takes a tenth of a second.
    assert!(
        (0..100).any(|_| client.report("a").is_ok() && client.audit("a", "export", "").is_ok())
    );
}

#[test]
fn the_console_tries_a_follower_with_a_whole_copy_first_and_a_damaged_copy_last() {
    let rig = Rig::start();
    rig.edit(1, |node| node.cells[0].damage.push("segment 3".into()));
    let tried = ["c", "a", "b"].map(|node| format!("  {node}: no such route\n")).concat();
    assert_eq!(rig.page("/api/log?cell=c1"), (500, format!("no node answered for c1\n{tried}")));
}

#[test]
fn a_query_may_be_too_long_for_an_address() {
    let (rig, query) = (Rig::start(), "x".repeat(100_000));
    let answer = Client::new(&rig.plant).unwrap().audit("a", "export", &query).unwrap();
    assert_eq!(io::read_to_string(answer).unwrap(), format!("a {query}"));
}

#[test]
fn a_search_does_not_wait_in_turn_for_the_nodes_of_a_silent_cell() {
    let mut rig = Rig::start();
    rig.servers = [None, None, None];
    // A paused node's kernel accepts connections, and then nothing happens.
    let _paused = [0, 1, 2].map(|node| TcpListener::bind(rig.address(node)).unwrap());
    let mut remote = Remote::new(&rig.plant, Arc::new(Client::new(&rig.plant).unwrap())).unwrap();
    let request =
        Request { cells: [("c1".into(), Bounds::default())].into(), ..Request::default() };
    let failure = remote.search(&request).unwrap().find_map(Result::err).unwrap();
    assert_eq!(failure.to_string(), "no node answered for c1", "some node was tried");
}

#[test]
fn a_query_may_have_fields_in_both_its_address_and_its_body() {
    let rig = Rig::start();
    let mut stream = rig.browser(0, &rig.authority(0));
    let key = rig.key(Role::Read);
    let head = format!("Host: a\r\nAuthorization: Bearer {key}\r\nConnection: close");
    write!(stream, "POST /audit/heads?x=1 HTTP/1.1\r\n{head}\r\nContent-Length: 3\r\n\r\ny=2")
        .unwrap();
    let mut answer = String::new();
    let _ = stream.read_to_string(&mut answer);
    assert!(answer.contains("a x=1&y=2"), "{answer}");
}

#[test]
fn an_answer_that_breaks_off_is_no_success_in_http_1_0() {
    let rig = Rig::start();
    assert_eq!(rig.page("/audit/export?x=1"), (200, "a x=1".into()));
    assert_eq!([rig.page("/audit/torn").0, rig.page("/audit/endless").0], [500, 505]);
}
