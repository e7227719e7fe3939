"""Stock clients, a pipeline and a pool each give one dose ten times at a `run_once` address of a healthy cell,
each time as soon as the last has its answer. The control states a timeout of 1 s.

The right result is that all run.
"""

import contextlib
import subprocess
import time

from ..abandoning import SCREEN
from ..case import Expect, on, verdict
from ..modbus import Address, Station, read, receive, write
from ..repeated_doses import RepeatedDoses
from ..stock_clients import Libmodbus, Pymodbus, modbus_serial

BUG, EXPECT = 4030, Expect.SOUND
TIMES = 10


def pymodbus(to: Address, dose: int) -> None:
    station = Pymodbus(to)
    all(station.poll() and station.write(dose) for _ in range(TIMES))


def pymodbus_closing(to: Address, dose: int) -> None:
    station = Pymodbus(to)
    for _ in range(TIMES):
        station.write(dose)
        station.close()


def libmodbus(to: Address, dose: int) -> None:
    station = Libmodbus(to)
    for number in range(TIMES):
        station.write(dose)
        time.sleep(0.11 * (number % 5))


def mbpoll(to: Address, dose: int) -> None:
    command = f"mbpoll -1 -0 -o 0.5 -p {to[1]} -r 0 {to[0]} {dose}".split()
    for _ in range(TIMES):
        subprocess.run([*on(SCREEN), *command], capture_output=True, check=False)


def serial(to: Address, dose: int) -> None:
    loop = f"for (let n = 0; n < {TIMES}; n++) await succeeds(client.writeRegister(0, {dose}));"
    modbus_serial(to, f"const client = await connect(); {loop}")


def serial_closing(to: Address, dose: int) -> None:
    give = f"await succeeds(client.writeRegister(0, {dose})); client.close(() => 0);"
    modbus_serial(
        to, f"for (let n = 0; n < {TIMES}; n++) {{ const client = await connect(); {give} }}"
    )


def pipeline(to: Address, dose: int) -> None:
    """It keeps eight polls open, and one dose among them."""
    station = Station(to, SCREEN)
    station.sock.settimeout(0.5)
    with contextlib.suppress(OSError):
        for _ in range(8):
            station.send(read(10))
        for _ in range(TIMES):
            station.send(write(dose))
            awaited, give_up_at = station.transaction, time.monotonic() + 0.5
            while receive(station.sock).transaction != awaited and time.monotonic() < give_up_at:
                station.send(read(10))


def pool(to: Address, dose: int) -> None:
    stations = [Station(to, SCREEN), Station(to, SCREEN)]
    for number in range(TIMES):
        stations[number % 2].ask(write(dose), 0.5)


def run(trigger: bool) -> None:
    site = RepeatedDoses(top="" if trigger else "station_timeout_ms = 1000")
    styles = [pymodbus, pymodbus_closing, libmodbus, mbpoll, serial, serial_closing, pipeline, pool]
    refused = [it.__name__ for it in styles if not site.can_repeat(it, TIMES)]
    verdict(refused, f"these never had all their doses run: {refused}")
