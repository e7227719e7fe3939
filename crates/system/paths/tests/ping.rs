//! Pings across a real network.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::time::Duration;

use qgate_netlab::Host;
use qgate_paths::{PingResult, ping};

#[test]
#[ignore = "needs root"]
fn a_ping_tells_the_path_and_takes_no_connection() {
    let (node, device) = Host::pair();
    let modbus = device.run(|| TcpListener::bind("[::]:502").unwrap());
    let hosts = ["10.0.0.2", "fd00::2", "10.7.0.1"].map(|host| host.parse().unwrap());
    let replies = |seconds| node.run(|| ping(&hosts, Duration::from_secs(seconds)).unwrap());

    assert_eq!(replies(10), [PingResult::Answered, PingResult::Answered, PingResult::NoRoute]);
    node.lose("ip saddr 10.0.0.2");
    assert_eq!(replies(1), [PingResult::Nothing, PingResult::Answered, PingResult::NoRoute]);
    node.sh("ip link set wire down");
    assert_eq!(replies(1), [PingResult::NoRoute; 3]);

    modbus.set_nonblocking(true).unwrap();
    assert_eq!(modbus.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}
