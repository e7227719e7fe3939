//! `qgate log` against a plain reading of the same chain.

use std::collections::BTreeMap;

use qgate_audit::Source;
use qgate_audit::log::{self, Labels, Query};
use qgate_audit::search::Local;
use qgate_chain::{Answer, Hash, Outcome, Record};
use serde_json::{Value, json};

use crate::records::{note, outcome, write};
use crate::site::{Site, traffic};

#[test]
fn every_write_has_its_last_outcome_however_late_it_came() {
    let mut bodies = traffic(20_000);
    let doubted = bodies.len() as u64;
    bodies.extend([write("oven", 0, &[6, 0, 1, 0, 3]), outcome(doubted, Outcome::InDoubt)]);
    bodies.extend((0..3 * 4096).map(|_| note("filler")));
    let echo = Outcome::Forwarded { waited_us: 5, answer: Answer::Echo };
    bodies.extend([outcome(doubted, echo), write("oven", 0, &[6, 0, 1, 0, 4])]);
    let site = Site::honest(&["a"], &bodies);

    let (mut expected, mut raw, mut hash) = (BTreeMap::new(), Vec::new(), Hash::ZERO);
    for (index, body) in (0u64..).zip(&bodies) {
        let (prev, record) = (hash.to_string(), Record::decode(body).unwrap());
        hash = hash.link(body);
        let (kind, body, hash) = (record.kind(), hex::encode(body), hash.to_string());
        raw.push(json!({"index": index, "kind": kind, "prev": prev, "body": body, "hash": hash}));
        match record {
            Record::Write(write) => {
                expected.insert(index, json!([index, hex::encode(write.pdu), hash, "pending"]));
            }
            Record::Outcomes(outcomes) => outcomes.for_each(|(index, outcome)| {
                expected.get_mut(&index).unwrap()[3] = outcome.name().into();
            }),
            _ => {}
        }
    }
    assert_eq!(expected[&doubted][3], "forwarded");
    let lines = site.qgate("log a --cell paint --format jsonl").json();
    let lines = lines.iter().map(|l| json!([l["index"], l["pdu"], l["hash"], l["outcome"]]));
    assert!(lines.eq(expected.into_values()));
    assert!(site.qgate("log a --cell paint --format raw").json() == raw);
}

#[test]
fn filters_choose_what_a_scan_of_all_lines_would() {
    let mut bodies = traffic(10_000);
    // The clock steps back into the window after the chain has left it.
    bodies.push(write("oven", 12_000_000, &[6, 0, 40, 0, 3]));
    let site = Site::honest(&["a"], &bodies);
    let log = |filter: &str| {
        site.qgate(format!("log a --cell paint --format jsonl {filter}").trim()).json()
    };
    let all = log("");
    let check = |filter: &str, wanted: &dyn Fn(&Value) -> bool| {
        let expected: Vec<_> = all.iter().filter(|line| wanted(line)).cloned().collect();
        assert!(!expected.is_empty() && expected.len() < all.len(), "{filter}");
        assert!(log(filter) == expected, "{filter}");
        assert!(log(&format!("{filter} --last 3")) == expected[expected.len() - 3..], "{filter}");
    };
    let in_window = |line: &Value| {
        ("2027-01-01T00:00:11".."2027-01-01T00:00:14").contains(&line["time"].as_str().unwrap())
    };
    assert!(in_window(all.last().unwrap()));
    check("--from 2027-01-01T00:00:11Z --to 2027-01-01T00:00:14Z", &in_window);
    check("--from 2027-01-01T01:00:11 --to 2027-01-01T01:00:14", &in_window);
    check("--start 4000 --before 9000", &|l| (4000..9000).contains(&l["index"].as_u64().unwrap()));
    check("--outcome dropped", &|line| line["outcome"] == "dropped");
    check("--station 10.1.7.21:50004", &|line| line["station"] == "10.1.7.21:50004");
    check("--station 10.1.7.21", &|l| l["station"].as_str().unwrap().starts_with("10.1.7.21:"));
    check("--station 10.1.7.20/31", &|l| {
        ("10.1.7.20".."10.1.7.22").contains(&l["station"].as_str().unwrap())
    });
    check("--controller oven --register 40", &|line| {
        let start = line["address"].as_u64().unwrap() as usize;
        let end = start + line["values"].as_array().unwrap().len();
        line["controller"] == "oven" && (start..end).contains(&40)
    });
}

#[test]
fn the_table_says_who_set_what_and_whether_it_got_there() {
    let mut bodies = traffic(0);
    bodies.extend([
        write("oven", 7, &[16, 0, 39, 0, 2, 4, 0, 1, 0, 180]),
        outcome(2, Outcome::Forwarded { waited_us: 9, answer: Answer::Pdu(&[0x90, 2]) }),
        write("oven", 8, &[5, 0, 40, 0xff, 0]),
        write("oven", 9, &[100, 1]),
    ]);
    let site = Site::honest(&["a"], &bodies);
    let rows = |options: &str| -> Vec<String> {
        let out = site.qgate(&format!("log a --cell paint{options}")).out;
        out.lines()
            .skip(1)
            .map(|row| row.split_whitespace().collect::<Vec<_>>().join(" "))
            .collect()
    };
    let first = "2027-01-01T00:00:00.000007Z 2 10.0.0.7:50122 oven 1 forwarded: exception 2";
    assert_eq!(
        rows(" --register 40"),
        [format!("{first} holding 40 = 180 (part of holding 39-40)")]
    );
    assert_eq!(rows("")[0], format!("{first} holding 39-40 = 1 180"));
    assert!(rows(" --coil 40")[0].ends_with("pending coil 40 = 1"));
    assert!(rows("")[2].ends_with("function 100, PDU 6401"));
}

#[test]
fn users_text_stays_text() {
    let mut bodies = traffic(0);
    bodies.extend([write("=1+1", 0, &[6, 0, 1, 0, 3]), note("@x,\"y\"\n=z\u{1b}[2J;=w")]);
    let site = Site::honest(&["a"], &bodies);
    site.qgate("log a --cell paint --format csv")
        .expect(0, ",'=1+1,1,7,6,holding,1,3,pending,,,,,0x0600010003,,0x");
    site.qgate("log a --cell paint --format csv --events")
        .expect(0, r#",operator,a,"'@x,""y""\n=z\u{1b}[2J;'=w",0x"#);
    site.qgate("log a --cell paint --events").expect(0, r#"@x,"y"\n=z\u{1b}[2J;=w"#);
}

#[test]
fn damage_and_mistakes_get_a_message() {
    let site = Site::honest(&["a"], &traffic(9_000));
    site.qgate("log a --cell ../a").expect(2, "it has: paint");
    site.qgate("log a --cell paint --from noon").expect(2, "write a time as");
    site.qgate("log a --cell paint --from 03:00 --to 02:00").expect(2, "ends before it starts");
    site.qgate("log a --cell paint --register 9-1").expect(2, "write an address");
    site.qgate("log a --cell paint --format raw --outcome dropped").expect(2, "don't go with");
    site.flip("a/history/paint/0000000000000000.seg", 200_000);
    let output = site.qgate("log a --cell paint --format raw").expect(2, "is not intact at record");
    assert_eq!(output.out.lines().count(), 2 * 4096);
}

/// Over the admin port, those flushes keep the caller waiting and notice when it has left.
#[test]
fn a_search_without_matches_flushes_as_it_goes() {
    struct Flushes(u64);
    impl std::io::Write for Flushes {
        fn write(&mut self, _: &[u8]) -> std::io::Result<usize> {
            panic!("nothing matches")
        }
        fn flush(&mut self) -> std::io::Result<()> {
            self.0 += 1;
            Ok(())
        }
    }
    let bodies = traffic(20_000);
    let site = Site::honest(&["a"], &bodies);
    let mut searcher = Local::new(Source::open(&site.path("a").as_path().into(), None).unwrap());
    let blocks = bodies.len() as u64 / qgate_history::BLOCK_RECORDS;
    // A search for the newest lines goes back in steps that double, up to a bound.
    for (query, flushes) in [("unit=9", blocks), ("unit=9&last=1", blocks.ilog2().into())] {
        let mut out = Flushes(0);
        let query = Query::from_url_query(query).unwrap();
        log::print(&mut searcher, &query, &Labels::default(), &mut out, &mut |_| ()).unwrap();
        assert!(out.0 >= flushes);
        assert!(out.0 < flushes + blocks, "the chain was read twice");
    }
}

#[test]
fn a_name_is_kept_from_becoming_a_date_and_other_text_is_left_alone() {
    let mut bodies = traffic(0);
    bodies.extend(["sep-1", "oven-1"].map(|name| write(name, 0, &[6, 0, 1, 0, 3])));
    bodies.push(note("one; two; =3"));
    let site = Site::honest(&["a"], &bodies);
    site.qgate("log a --format csv").expect(0, ",'sep-1,").expect(0, ",oven-1,");
    site.qgate("log a --format csv --events").expect(0, ",one; two;' =3,");
}
