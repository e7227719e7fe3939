"""Stock modbus-serial counts its ids from 1 to 255, and on from 0. Its controller ignores the write that has the id 0.
One round later it writes under the ids 0 and 1, and the second of those takes 450 ms. (Control: all this happens two
ids later.)

The right result is that both writes are confirmed.
"""

import time

from ...blackbox.wire import Frame
from ..abandoning import Abandoning
from ..case import Expect, require, verdict
from ..modbus import usual_answer, write
from ..plant import PORT
from ..stock_clients import modbus_serial

BUG, EXPECT = 4037, Expect.SOUND
IGNORED, PROMPT, SLOW = 100, 200, 300


def answer(request: Frame) -> bytes | None:
    time.sleep(0.45 * (request.pdu == write(SLOW)))
    return None if request.pdu == write(IGNORED) else usual_answer(request)


def run(trigger: bool) -> None:
    site = Abandoning()
    site.device.answer = answer
    require(site.plant.takes(write(1)), "no write was taken")
    script = f"""
        const client = await connect();
        client.setTimeout(3000);
        const polls = async (n) => {{ while (n--) await client.readHoldingRegisters(10, 1).catch(() => 0); }};
        const write = (value) => client.writeRegister(0, value).then(() => true, () => false);
        await polls({255 if trigger else 257});
        await write({IGNORED});
        await polls(255);
        return [await write({PROMPT}), await write({SLOW})];"""
    seen = modbus_serial((site.plant.address("a"), PORT), script)
    verdict(seen != [True, True], f"the writes were confirmed: {seen}")
