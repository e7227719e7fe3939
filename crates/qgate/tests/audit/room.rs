//! No question takes more of a node's memory than its budget has.

use std::process::Command;
use std::time::Duration;
use std::{env, fs, thread};

use qgate_audit::state::{self, Question};
use qgate_audit::{Chains, Source, serve};
use qgate_chain::Purpose::{Begin, Comment, End};

use crate::guard::at;
use crate::nodes::{FolderNodes, in_quorum};
use crate::records::{CONFIRMED, SECOND, command, settle};
use crate::report::remark;
use crate::revised::{Revised, begun};
use crate::site::{Bodies, NODES, Site};
use crate::state::set;

/// A process has one budget and one peak. So this runs the calling test in a process of its own,
/// and is true only there.
pub(crate) fn is_alone() -> bool {
    const ALONE: &str = "QGATE_TEST_IS_ALONE";
    if env::var_os(ALONE).is_none() {
        let mut alone = Command::new(env::current_exe().unwrap());
        alone.env(ALONE, "1").args(["--exact", thread::current().name().unwrap()]);
        let said = String::from_utf8(alone.output().unwrap().stdout).unwrap();
        assert!(said.contains("ok. 1 passed"), "{said}");
    }
    env::var_os(ALONE).is_some()
}

/// By how many MiB `work` raises the most memory that this process has ever had.
fn growth(work: impl FnOnce()) -> u64 {
    let peak = || {
        let status = fs::read_to_string("/proc/self/status").unwrap();
        status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse::<u64>()
    };
    let before = peak().unwrap();
    work();
    peak().unwrap().saturating_sub(before) / 1024
}

fn set_coils(bodies: &mut Bodies, controller: &str, start: u16, count: u16) {
    let bytes = count.div_ceil(8);
    let values = vec![0; bytes.into()];
    let pdu =
        [&[15][..], &start.to_be_bytes(), &count.to_be_bytes(), &[bytes as u8], &values].concat();
    settle(bodies, command(controller, 10 * SECOND, &pdu), CONFIRMED);
}

fn apply_long_list(chain: &mut Revised, second: i64) {
    let rows = (0..20_000 + second).map(|n| format!("zone {n},oven,holding,{n}\n"));
    chain.apply_tags(
        second,
        &format!("name,controller,table,wire address\n{}", String::from_iter(rows)),
    );
    set(&mut chain.bodies, second, 40, 1);
}

#[test]
fn many_addresses_get_an_answer_within_the_budget_or_one_nodes_refusal() {
    if !is_alone() {
        return;
    }
    let mut bodies = begun();
    for (controller, block) in (0..8).flat_map(|it| (0..33).map(move |block| (it, block))) {
        set_coils(&mut bodies, &format!("c{controller}"), block * 1968, 1968);
    }
    let site = Site::honest(&NODES, &bodies);
    let nodes = FolderNodes::of(&site);
    NODES.iter().for_each(|node| nodes.say_of_paint(node, in_quorum(bodies.len() as _)));
    let grown = growth(|| {
        let page = site.serve("report", &format!("cell=paint&from={}", at(20))).unwrap();
        assert!(page.contains("519,252 more without tags"));
        assert!(site.serve("state", "cell=paint&controller=c1").is_ok());
        let question = Question { cell: Some("paint".into()), ..Question::default() };
        let (chains, out) = (Chains::OnNodes(&nodes.remote()), &mut Vec::new());
        let refusal = state::print(&chains, site.plant(), &question, out, &mut |_| ()).unwrap_err();
        assert!(refusal.to_string().starts_with("a: this node has no room"), "{refusal}");
    });
    assert!(grown < 300, "{grown} MiB");
}

#[test]
fn a_report_keeps_nothing_for_each_span_that_was_written() {
    if !is_alone() {
        return;
    }
    let mut bodies = begun();
    (0..5000).for_each(|n| set_coils(&mut bodies, "oven", n % 100, 1968 - n / 100));
    let site = Site::honest(&["a"], &bodies);
    let grown = growth(|| _ = site.serve("report", &format!("cell=paint&from={}", at(5))).unwrap());
    assert!(grown < 60, "{grown} MiB");
}

#[test]
fn a_lots_report_and_a_search_hold_only_a_few_lists_of_tags_at_once() {
    if !is_alone() {
        return;
    }
    let mut chain = Revised::new();
    for second in 1..40 {
        apply_long_list(&mut chain, second);
    }
    chain.bodies.extend([remark(50, "A", Begin, ""), remark(60, "A", End, "")]);
    let site = chain.site();
    let grown = growth(|| {
        site.serve("report", "cell=paint&lot=A").unwrap();
        assert_eq!(
            site.serve_log_by_day("cell=paint").lines().filter(|it| it.contains("zone 40")).count(),
            39
        );
    });
    assert!(grown < 150, "{grown} MiB");
}

#[test]
fn sixteen_large_questions_of_each_kind_at_once_are_answered_or_clearly_refused() {
    if !is_alone() {
        return;
    }
    let mut chain = Revised::new();
    for second in 1..10 {
        apply_long_list(&mut chain, second);
    }
    chain.bodies.push(remark(10, "A", Begin, ""));
    for (controller, block) in (0..8).flat_map(|it| (0..33).map(move |block| (it, block))) {
        set_coils(&mut chain.bodies, &format!("c{controller}"), block * 1968, 1968);
    }
    (0..50_000).for_each(|n| _ = set(&mut chain.bodies, 20 + n / 100, 40, n as u16));
    let (site, since) = (chain.site(), format!("cell=paint&from={}", at(2)));
    let ask = |route, query: &str| match route {
        "log" => site.serve(route, query).map(drop),
        _ => serve(site.source("a"), site.plant(), route, query, &mut std::io::sink())
            .map_err(|error| error.to_string()),
    };
    let grown = growth(|| {
        for (route, query) in [
            ("state", "cell=paint"),
            ("report", &since),
            ("report", "cell=paint&lot=A"),
            ("log", "cell=paint&changes=true&last=1000"),
            ("export", "cell=paint"),
        ] {
            let answers = thread::scope(|scope| {
                [(); 16].map(|()| scope.spawn(|| ask(route, query))).map(|it| it.join().unwrap())
            });
            for refusal in answers.into_iter().filter_map(Result::err) {
                assert!(refusal.contains("no room"), "{route}: {refusal}");
            }
            // They have given all their room back.
            ask("state", "cell=paint&controller=c1").unwrap();
        }
    });
    assert!(grown < 1024, "{grown} MiB");
}

#[test]
fn a_hung_archive_holds_only_some_of_a_nodes_queries() {
    if !is_alone() {
        return;
    }
    let mut bodies = begun();
    bodies.resize(qgate_history::SEGMENT_RECORDS as usize + 5000, remark(10, "", Comment, ""));
    let mut site = Site::honest(&["a"], &bodies);
    site.outline("a");
    site.offload("a");
    site.add_setting(&format!("archive={:?}", site.path("archive")));
    let files = fs::read_dir(site.path("archive/paint")).unwrap().map(|it| it.unwrap().path());
    let segment = files.filter(|it| it.extension().is_some_and(|it| it == "seg")).min().unwrap();
    fs::remove_file(&segment).unwrap();
    assert!(Command::new("mkfifo").arg(segment).status().unwrap().success());
    let (store, (finish, finished)) = (site.open("a"), std::sync::mpsc::channel());
    for _ in 0..16 {
        let (source, plant, finish) =
            (Source::of_store(&store).unwrap(), site.plant().clone(), finish.clone());
        thread::spawn(move || {
            finish.send(serve(source, &plant, "report", "cell=paint&lot=A", &mut Vec::new()))
        });
    }
    for _ in 0..4 {
        let refusal = finished.recv_timeout(Duration::from_mins(2)).unwrap().unwrap_err();
        assert!(refusal.to_string().contains("are waiting for"), "{refusal}");
    }
}
