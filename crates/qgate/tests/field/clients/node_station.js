// Counts up in a register, reading each value back: node_station.js HOST PORT REGISTER.
// TIMEOUT_MS=0 in its environment gives the library's default, which is to wait for ever.

import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

/** @type {typeof import("modbus-serial").default} */
const ModbusClient = createRequire(import.meta.url)("modbus-serial");

const host = process.argv[2];
const [port, register] = process.argv.slice(3).map(Number);
let client = new ModbusClient();

/**
 * Writes and reads once, connecting first if need be.
 * @param {number} value
 */
async function step(value) {
  try {
    client.setTimeout(Number(process.env.TIMEOUT_MS ?? 2000));
    if (!client.isOpen) await client.connectTCP(host, { port });
    await client.writeRegister(register, value);
    const { data } = await client.readHoldingRegisters(register, 1);
    return data[0] === value ? "ok" : "wrong";
  } catch {
    client.destroy(() => {});
    client = new ModbusClient();
    return "failed";
  }
}

for (let value = 1; value <= 65535; value++) {
  console.log(`${await step(value)} ${value}`);
  await sleep(5);
}
