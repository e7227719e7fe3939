//! Names change, and each write is found under those of its own time.

use std::fs;

use qgate_chain::Write;
use serde_json::{Value, json};

use crate::records::{CONFIRMED, command, settle};
use crate::site::{Output, Site, traffic};

const SET_40: &[u8] = &[6, 0, 40, 0, 3];

fn indexes(output: Output) -> Value {
    output.json().iter().map(|line| line["index"].clone()).collect()
}

#[test]
fn a_station_is_found_by_the_name_that_it_had() {
    let mut bodies = traffic(0);
    let [_, batch, both, retired] = ["", "batch", "panel,batch", "retired"].map(|station_name| {
        settle(&mut bodies, Write { station_name, ..command("oven", 0, SET_40) }, CONFIRMED)
    });
    let site = Site::honest(&["a"], &bodies);
    site.extend_plant("[[station]]\nname='batch'\nhosts=['10.0.0.8']\n");
    site.extend_plant("[[station]]\nname='contractor'\nhosts=['10.0.0.7']\n");
    let log = |words: &str| site.qgate(&format!("log a --format jsonl --station {words}"));

    let unnamed = "1 write can't be told by a station's name";
    assert_eq!(indexes(log("batch --plant plant").expect(0, unnamed)), json!([batch, both]));
    // Its host sent them all, so any of their names may be its own former one.
    let renamed = "4 writes can't be told by a station's name";
    assert_eq!(indexes(log("contractor --plant plant").expect(0, renamed)), json!([]));
    assert_eq!(indexes(log("panel")), json!([both]));
    assert_eq!(indexes(log("retired --plant plant --from 2020-01-01")), json!([retired]));
    assert!(!log("10.0.0.7 --plant plant").out.contains("contractor"));
}

#[test]
fn a_search_by_controller_or_tag_notes_the_writes_to_a_former_name() {
    let mut bodies = traffic(0);
    let [_, present] =
        ["kiln", "oven"].map(|name| settle(&mut bodies, command(name, 0, SET_40), CONFIRMED));
    let site = Site::honest(&["a"], &bodies);
    fs::write(site.path("tags.csv"), "name,controller,address\nsetpoint,oven,40\n").unwrap();
    let log = |words: &str| site.qgate(&format!("log a --plant plant --format jsonl {words}"));

    let former = "1 write went to a controller under a name that the plant file no longer has";
    for words in ["--controller oven", "--tags tags.csv --tag setpoint"] {
        assert_eq!(indexes(log(words).expect(0, former)), json!([present]));
    }
    assert_eq!(log("--controller oven --register 41").expect(0, "").err, "");
    let query = format!("cell=paint&controller=oven&before={present}");
    assert!(site.serve("log", &query).unwrap_err().contains(former));
}

#[test]
fn a_tag_is_not_searched_where_another_takes_its_place() {
    let mut bodies = traffic(0);
    let [first, _] = [1, 2]
        .map(|unit| settle(&mut bodies, Write { unit, ..command("oven", 0, SET_40) }, CONFIRMED));
    let site = Site::honest(&["a"], &bodies);
    let log = |rival: &str, words: &str| {
        let sheet = format!("name,cell,controller,unit id,address\nsetpoint,,oven,,40\n{rival}\n");
        fs::write(site.path("tags.csv"), sheet).unwrap();
        site.qgate(&format!("log a --format jsonl --tags tags.csv --tag setpoint{words}"))
    };
    log("speed,paint,oven,,40", "").expect(2, "another tag takes the place of \"setpoint\"");
    log("speed,,oven,2,40", "").expect(2, "in some unit; add a unit");
    log("speed,,oven,2,40", " --unit 2").expect(2, "another tag takes the place");
    assert_eq!(indexes(log("speed,,oven,2,40", " --unit 1")), json!([first]));
    assert_eq!(log("speed,wash,oven,,40", "").json().len(), 2);
}

#[test]
fn a_list_of_stations_that_may_have_been_cut_rules_no_station_out() {
    let names = Vec::from_iter((1..=15).map(|n| format!("c{n:02}-operators-x"))).join(",");
    let mut bodies = traffic(0);
    settle(&mut bodies, Write { station_name: &names, ..command("oven", 0, SET_40) }, CONFIRMED);
    let site = Site::honest(&["a"], &bodies);
    site.extend_plant("[[station]]\nname='c20-operators-x'\nhosts=['10.0.0.7']\n");
    let output = site.qgate("log a --plant plant --station c20-operators-x");
    output.expect(0, "1 write can't be told by a station's name");
}
