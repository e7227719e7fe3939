"""Stock modbus-serial closes after each error, while its dose at a `run_once` address is under way. That
sends only a FIN, so its TCP takes the confirmation, and the library discards it. It retries a second later.
Once the error is the timeout of an ignored poll. Once it is a prompt exception from 10 ms away, so that the
FIN crosses the confirmation.

The right result is that each dose runs once. In the control the station destroys its socket, which resets.
"""

import time
from functools import partial

from ...blackbox.wire import Frame
from ..abandoning import SCREEN
from ..cable import Cable
from ..case import Expect, verdict
from ..modbus import read, usual_answer
from ..repeated_doses import RepeatedDoses
from ..stock_clients import modbus_serial

BUG, EXPECT = 4030, Expect.SOUND
IGNORED, REJECTED = 11, 12


def run(trigger: bool) -> None:
    site = RepeatedDoses("timeout_ms = 300")
    Cable(f"{SCREEN}-eth0", one_way=0.01)

    def stage(register: int, gap_ms: int, work: float, dose: int) -> bool:
        def answer(request: Frame) -> bytes | None:
            time.sleep(work * (request.pdu[0] == 6))
            odd = {read(IGNORED): None, read(REJECTED): bytes([0x83, 2])}
            return odd.get(request.pdu, usual_answer(request))

        site.device.answer = answer
        script = f"""
            const client = await connect();
            for (let n = 0; n < 5; n++) await succeeds(client.readHoldingRegisters(10, 1));
            client.readHoldingRegisters({register}, 1)
                .catch(() => client.{"close" if trigger else "destroy"}(() => {{}}));
            await sleep({gap_ms});
            if (await succeeds(client.writeRegister(0, {dose}))) return false;
            await sleep(1000);
            await succeeds((await connect()).writeRegister(0, {dose}));
            return true;"""
        return bool(modbus_serial(site.address, script))

    ways = [(IGNORED, 450, 0.1), (REJECTED, 0, 0.008)]
    runs = [site.count_runs(partial(stage, *it)) for it in ways]
    verdict(max(runs) > 1, f"the doses ran {runs} times")
