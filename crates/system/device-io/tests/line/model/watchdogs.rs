//! What a device sees of a station that has fallen silent or left.

use std::cell::Cell;
use std::time::Duration;

use qgate_config::{Commanders, Controller, MatchReplies, Protocol, Station};
use qgate_device::{Demand, SHOWN_FOR};

use super::clock::{now, sleep, until};
use super::device::{Device, Peer};
use super::{Rig, TIMEOUT};
use crate::rig::{AMPLE, Dispatch, Fate, MS, Order, WATCHED};

fn connection_of(device: &Device, order: &Order) -> usize {
    device.log.receipts(order)[0].connection
}

/// A line that may have further connections, and has found its device too quick to need them.
fn with_room(device: &Device) -> Rig {
    let mut rig = Rig::new(device.address, |it| it.max_connections = Some(3));
    assert_eq!([rig.write(1), rig.write(1)], [Fate::Answered, Fate::Answered]);
    rig
}

/// Each takes one client. A second is refused, takes the first one's place, or has to wait.
fn devices_for_one_client() -> [Device; 3] {
    let is_taken = Cell::new(false);
    let queueing = Device::on_connection(async move |peer| {
        until(|| !is_taken.get()).await;
        is_taken.set(true);
        peer.behave().await;
        is_taken.set(false);
    });
    let served = Cell::new(None);
    let evicting = Device::on_connection(async move |peer| {
        if let Some(former) = served.replace(Some(peer.stream.clone())) {
            former.hang_up();
        }
        peer.behave().await;
    });
    [Device::refusing_a_second_client(), evicting, queueing]
}

fn hang_up(rig: &mut Rig, stayed: Duration) {
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::HangUp { stayed }));
    rig.run_for(1000 * MS);
}

fn write_amid_a_hang_up(rig: &mut Rig, stayed: Duration) -> Fate {
    rig.run_for(1000 * MS);
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::HangUp { stayed }));
    let write = rig.queue_write(1, 45 * MS);
    rig.fate(&write)
}

#[test]
fn an_onlooker_gets_a_second_connection_which_takes_turns_with_the_first() {
    let is_busy = Cell::new(false);
    let device = Device::on_request(async move |peer, request| {
        assert!(!is_busy.replace(true), "it has two requests at once");
        sleep(MS).await;
        is_busy.set(false);
        peer.answer(&request);
    });
    let mut rig = with_room(&device);
    rig.queue.keeps_order = true;
    assert_eq!(rig.write(1), Fate::Answered);
    for _ in 0..3 {
        let onlookers = rig.queue_poll(WATCHED, 1);
        rig.run_until(|_| !device.log.receipts(&onlookers).is_empty());
        let orders = [
            onlookers,
            rig.queue_poll(WATCHED, 1),
            rig.queue_write(1, AMPLE),
            rig.queue_poll(1, 1),
        ];
        assert!(orders.iter().all(|it| rig.fate(it) == Fate::Answered));
        assert_eq!(orders.map(|it| connection_of(&device, &it)), [1, 1, 0, 0]);
    }
}

#[test]
fn an_onlooker_stays_off_the_first_connection_of_a_device_that_is_slow_at_times() {
    let answer_time = std::rc::Rc::new(Cell::new(Duration::ZERO));
    let time = answer_time.clone();
    let device = Device::on_request(async move |peer, request| {
        sleep(time.get()).await;
        peer.answer(&request);
    });
    let mut rig = with_room(&device);
    for time in [0, 5, 0, 5, 0].into_iter().flat_map(|ms| [ms * MS; 20]) {
        answer_time.set(time);
        let poll = rig.queue_poll(WATCHED, 1);
        assert_eq!(rig.fate(&poll), Fate::Answered);
        assert_ne!(connection_of(&device, &poll), 0);
    }
}

#[test]
fn a_device_that_takes_one_client_loses_no_request_to_the_trials_of_a_second() {
    for device in devices_for_one_client() {
        let (mut rig, end) = (with_room(&device), now() + 4 * AMPLE);
        while now() < end {
            assert_eq!([rig.write(1), rig.read(WATCHED)], [Fate::Answered, Fate::Answered]);
            assert_eq!(rig.queue.reached, Some(true));
            rig.run_for(300 * MS);
        }
        let report = rig.report();
        assert!(report.connects <= 9 && report.timeouts == 0, "{report:?}");
        assert!(report.diagnosis.is_none_or(|it| it.starts_with("it takes")));
    }
}

#[test]
fn a_second_connection_that_waits_for_a_slot_does_not_take_the_one_for_writes() {
    let [_, _, queueing] = devices_for_one_client();
    let mut rig = with_room(&queueing);
    assert_eq!(rig.read(WATCHED), Fate::Answered);
    hang_up(&mut rig, AMPLE);
    let write = rig.queue_write(1, 45 * MS);
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
fn a_device_gets_one_connection_unless_the_plant_file_allows_more() {
    for (max_connections, settle) in
        [(Some(1), Duration::ZERO), (None, Duration::ZERO), (None, 100 * MS)]
    {
        let device = Device::on_connection(Peer::behave);
        let mut rig = Rig::new(device.address, |it| {
            (it.max_connections, it.settle) = (max_connections, settle)
        });
        assert_eq!([rig.write(1), rig.read(WATCHED)], [Fate::Answered, Fate::Answered]);
        assert_eq!(rig.report().connects, 1);
    }
}

#[test]
fn the_connection_for_writes_ends_with_its_station_and_the_next_waits_for_a_request() {
    let clients = std::rc::Rc::new(Cell::new(0));
    let count = clients.clone();
    let device = Device::on_connection(async move |peer| {
        count.update(|it| it + 1);
        peer.behave().await;
        count.update(|it| it - 1);
    });
    let mut rig = with_room(&device);
    assert_eq!(rig.write(1), Fate::Answered);
    hang_up(&mut rig, AMPLE);
    assert_eq!(clients.get(), 0);
    let write = rig.queue_write(1, 45 * MS);
    assert_eq!((rig.fate(&write), connection_of(&device, &write)), (Fate::Answered, 1));

    // A screen keeps its connection, and a station that connects for each write finds one ready.
    assert_eq!(rig.read(WATCHED), Fate::Answered);
    hang_up(&mut rig, MS);
    assert_eq!((clients.get(), rig.report().connects, rig.report().diagnosis), (2, 4, None));
}

#[test]
fn the_line_hangs_up_for_a_visitor_only_if_a_write_could_wait_for_the_next_connection() {
    for (settle, gap, connects) in [(10, 0, 2), (500, 0, 1), (0, 10, 2), (0, 100, 1)] {
        let device = Device::on_connection(Peer::behave);
        let mut rig = Rig::new(device.address, |it| {
            (it.settle, it.gap, it.max_connections) = (settle * MS, gap * MS, Some(1))
        });
        assert_eq!(rig.write(1), Fate::Answered);
        assert_eq!(write_amid_a_hang_up(&mut rig, 300 * MS), Fate::Answered);
        assert_eq!(rig.report().connects, connects);
    }
}

/// Bug 4042.
#[test]
fn no_probe_follows_a_hang_up_until_a_station_asks() {
    let device = Device::on_connection(Peer::behave);
    let mut rig = Rig::new(device.address, |it| it.max_connections = Some(1));
    assert_eq!(rig.write(1), Fate::Answered);
    let heard = device.log.all().len();
    (0..2).for_each(|_| hang_up(&mut rig, AMPLE));
    assert_eq!(device.log.all().len(), heard, "it has fed the watchdog");
    let write = rig.queue_write(1, 45 * MS);
    assert_eq!(rig.fate(&write), Fate::Answered);
}

/// It takes longer over a probe than a write can wait, and its commander has just left.
fn slow_drive_after_a_hang_up() -> (Device, Rig) {
    let device = Device::on_request(async |peer, request| {
        sleep(60 * MS).await;
        peer.answer(&request);
    });
    let mut rig = Rig::new(device.address, |it| it.max_connections = Some(2));
    let mut config = rig.device.config.clone();
    config.commanders =
        Some(Commanders { stations: vec![Station::default()], watchdog: Duration::ZERO });
    rig.device.configure(config, 0, 0);
    assert_eq!(rig.write(1), Fate::Answered);
    hang_up(&mut rig, AMPLE);
    (device, rig)
}

/// Bug 4382.
#[test]
fn a_slow_drive_s_next_command_waits_for_no_probe() {
    let (_device, mut rig) = slow_drive_after_a_hang_up();
    let write = rig.queue_write(1, 45 * MS);
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
// Open bug 4383.
#[should_panic(expected = "a probe has fed the watchdog")]
fn nor_does_it_hear_one_before_that() {
    let (device, _rig) = slow_drive_after_a_hang_up();
    assert!(device.log.all().iter().all(|it| it.connection == 0), "a probe has fed the watchdog");
}

#[test]
fn a_drive_that_must_settle_sees_the_loss_of_a_station_that_had_stayed() {
    let mut rig = Rig::new(Device::on_connection(Peer::behave).address, |it| it.settle = 500 * MS);
    assert_eq!(rig.write(1), Fate::Answered);
    hang_up(&mut rig, 1000 * MS);
    let write = rig.queue_write(1, 45 * MS);
    assert_eq!((rig.fate(&write), rig.report().connects), (Fate::Answered, 2));
}

#[test]
fn a_hang_up_is_reported_if_it_may_stop_another_station_s_drive_or_cost_a_write() {
    for (has_writers, settle) in [(false, 0), (true, 0), (false, 500)] {
        let device = Device::on_connection(Peer::behave);
        let mut rig = Rig::new(device.address, |it| it.settle = settle * MS);
        assert_eq!(rig.write(1), Fate::Answered);
        rig.queue.has_writers = has_writers;
        hang_up(&mut rig, AMPLE);
        assert_eq!(rig.report().has_hung_up, has_writers || settle > 0);
        rig.run_for(SHOWN_FOR);
        assert!(!rig.report().has_hung_up);
    }
}

#[test]
// Open bug 1624.
#[should_panic(expected = "it expired while the device settled")]
fn that_costs_the_next_station_no_write() {
    let mut rig = Rig::new(Device::on_connection(Peer::behave).address, |it| it.settle = 500 * MS);
    let fate = write_amid_a_hang_up(&mut rig, 1000 * MS);
    assert_eq!(fate, Fate::Answered, "it expired while the device settled");
}

#[test]
fn a_device_that_takes_one_client_loses_nothing_to_stations_that_connect_for_each_write() {
    for device in devices_for_one_client() {
        let mut rig = Rig::new(device.address, |_| {});
        assert_eq!(rig.write(1), Fate::Answered);
        for stayed in [MS, AMPLE, MS, AMPLE] {
            assert_eq!(write_amid_a_hang_up(&mut rig, stayed), Fate::Answered);
            assert_eq!(rig.read(WATCHED), Fate::Answered);
        }
        assert_eq!(rig.report().connects, 5);
    }
}

#[test]
fn a_drive_keeps_its_connection_under_new_settings_unless_its_framing_changes() {
    let device = Device::on_connection(Peer::behave);
    let mut rig = Rig::new(device.address, |_| {});
    type Change = fn(&mut Controller);
    let changes: [(Change, u64); 7] = [
        (|it| it.name = "hoist".into(), 1),
        (|it| it.timeout = 2 * TIMEOUT, 1),
        (|it| it.max_connections = Some(2), 1),
        (|it| it.max_in_flight = 4, 1),
        (|it| (it.max_in_flight, it.gap) = (1, MS), 1),
        (|it| it.answers_reads = false, 1),
        (|it| (it.answers_reads, it.fixed_transaction) = (true, Some(7)), 2),
    ];
    let mut settings = Controller { address: device.address.into(), ..Controller::default() };
    for (change, connects) in changes {
        assert_eq!(rig.write(1), Fate::Answered);
        let in_flight = rig.queue_write(1, AMPLE);
        rig.drive();
        change(&mut settings);
        rig.device.reconfigure_line(settings.clone());
        assert_eq!(rig.fate(&in_flight), Fate::Answered);
        assert_eq!((rig.write(1), rig.report().connects), (Fate::Answered, connects));
    }
}

#[test]
fn a_kept_connection_goes_by_the_new_timeout() {
    let device = Device::on_request(async |peer, request| {
        sleep(if request.unit == 2 { TIMEOUT * 3 / 2 } else { MS }).await;
        peer.answer(&request);
    });
    let mut rig = Rig::new(device.address, |it| it.timeout = TIMEOUT);
    assert_eq!(rig.write(1), Fate::Answered);
    let (address, timeout) = (device.address.into(), 2 * TIMEOUT);
    rig.device.reconfigure_line(Controller { address, timeout, ..Controller::default() });
    assert_eq!((rig.write(2), rig.report().connects), (Fate::Answered, 1));
}

#[test]
fn a_busy_device_is_not_probed_for_ever_while_no_station_asks() {
    let is_busy = std::rc::Rc::new(Cell::new(true));
    let busy = is_busy.clone();
    let device = Device::on_request(async move |peer, request| match request.pdu[0] {
        _ if !busy.get() => peer.answer(&request),
        3 => peer.answer_with(&request, &[0x83, 6]),
        _ => {}
    });
    let mut rig = Rig::new(device.address, |_| {});
    assert_eq!(rig.write(1), Fate::Delivered);
    rig.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
    rig.run_for(AMPLE);
    assert!(device.log.all().iter().all(|it| it.at < now() - AMPLE + TIMEOUT));
    is_busy.set(false);
    let write = rig.queue_write(1, 45 * MS);
    assert_eq!(rig.fate(&write), Fate::Answered);
}

#[test]
fn a_device_that_fails_a_successor_s_writes_is_told_to_get_a_source_address() {
    let device = Device::on_request(async |peer, request| peer.answer_with(&request, &[0x86, 4]));
    let advice = [false, true].map(|has_predecessor| {
        let mut rig = Rig::new(device.address, |_| {});
        rig.queue.has_predecessor = has_predecessor;
        for _ in 0..60 {
            rig.write(1);
            rig.run_for(1000 * MS);
        }
        rig.report().diagnosis.is_some_and(|it| it.contains("source_address"))
    });
    assert_eq!(advice, [false, true]);
}

#[test]
fn polls_of_a_dead_unit_draw_no_probes_to_a_drive_whose_station_is_silent() {
    for (protocol, match_replies) in
        [(Protocol::RtuOverTcp, MatchReplies::Id), (Protocol::Tcp, MatchReplies::Order)]
    {
        let device = Device::speaking(protocol, async |peer, request| {
            if request.unit == 1 {
                peer.answer(&request);
            }
        });
        let mut rig = Rig::new(device.address, |it| {
            (it.protocol, it.match_replies) = (protocol, match_replies);
            (it.max_connections, it.timeout) = (Some(1), 200 * MS);
        });
        assert_eq!(rig.write(1), Fate::Answered);
        let silent_from = now() + 1000 * MS;
        for _ in 0..60 {
            assert_eq!(rig.read(2), Fate::Silence);
            rig.run_for(500 * MS);
        }
        assert!(device.log.all().iter().all(|it| it.unit == 2 || it.at < silent_from));
        assert_eq!(rig.queue.reached, Some(true));
        let write = rig.queue_write(1, 45 * MS);
        assert_eq!(rig.fate(&write), Fate::Answered, "{protocol:?}");
    }
}

#[test]
fn a_device_that_was_slow_to_start_gets_its_second_connection() {
    let ready_at = now() + 10 * TIMEOUT;
    let device = Device::on_request(async move |peer, request| {
        if now() >= ready_at {
            peer.answer(&request);
        }
    });
    let mut rig = Rig::new(device.address, |it| it.max_connections = Some(2));
    let polls = [(); 20].map(|()| rig.queue_poll(1, 1));
    assert_eq!([rig.fate(&polls[19]), rig.write(1)], [Fate::Answered, Fate::Answered]);
    let orders = [rig.queue_write(1, AMPLE), rig.queue_poll(WATCHED, 1)];
    assert!(orders.iter().all(|it| rig.fate(it) == Fate::Answered));
    assert_ne!(connection_of(&device, &orders[0]), connection_of(&device, &orders[1]));
}
