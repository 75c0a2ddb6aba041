"""A battery plant of 4 MW and 20 kWh behind pymodbus's server. It prints its port, and ends with its input.

SunSpec's models 1, 701, 713 and 715 begin at 40000. Its own controller's order is at 1000, and what that
controller reports is in the input registers from 0. Each line of input sets a condition, such as "load 3e6".
"""

import asyncio
import struct
import sys
import time

from pymodbus.datastore import ModbusServerContext, ModbusSlaveContext, ModbusSparseDataBlock
from pymodbus.server.async_io import ModbusTcpServer

UNIT_ID = 7
UNITS, POWER_W, ENERGY_J, EFFICIENCY = 4, 4e6, 72e6, 0.9
ORDER, AC, CAPACITY, CONTROL = 1000, 40070, 40225, 40234


def words(form: str, *values: object) -> list[int]:
    data = struct.pack(">" + form, *values)
    return list(struct.unpack(f">{len(data) // 2}H", data))


class Battery:
    def __init__(self) -> None:
        self.conditions = {
            "load": 3e6,
            "units": UNITS,
            "frozen": 0,
            "status": 0,
            "charge_offset": 0,
            "factor": 3,
        }
        self.joules, self.watts = ENERGY_J / 2, 0.0
        self.low = self.high = self.target = self.lapses = 0.0

    def take_order(self, registers: list[int]) -> None:
        low_kw, high_kw, target, term = struct.unpack(">iiHH", struct.pack(">6H", *registers[:6]))
        self.low, self.high, self.target = low_kw * 1e3, high_kw * 1e3, target / 1e4 * ENERGY_J
        self.lapses = time.monotonic() + term

    def step(self, seconds: float) -> None:
        load, watts = self.conditions["load"], 0.0
        if time.monotonic() < self.lapses:
            toward_target = (self.joules - self.target) / 10
            watts = load - min(max(load - toward_target, self.low), self.high)
        rated = POWER_W * self.conditions["units"] / UNITS
        room = (ENERGY_J - self.joules) / EFFICIENCY
        self.watts = max(min(watts, rated, self.joules / seconds), -rated, -room / seconds)
        self.joules -= self.watts * seconds * (1 if self.watts > 0 else EFFICIENCY)


class Holding(ModbusSparseDataBlock):  # type: ignore[misc]
    def __init__(self, battery: Battery) -> None:
        chain = words("4s", b"SunS")
        for number, length in (1, 66), (701, 153), (713, 7), (715, 7):
            chain += [number, length] + [0xFFFF] * length
        super().__init__({ORDER: [0] * 7, 40000: [*chain, 0xFFFF, 0]})
        self.battery = battery

    def setValues(self, address: int, values: list[int], use_as_default: bool = False) -> None:
        super().setValues(address, values, use_as_default)
        if address == ORDER:
            self.battery.take_order(values)


def publish(battery: Battery, holding: Holding, inputs: ModbusSparseDataBlock) -> None:
    conditions, factor = battery.conditions, int(battery.conditions["factor"])
    percent = 100 * battery.joules / ENERGY_J + conditions["charge_offset"]
    holding.setValues(AC + 4, [3, 1])  # running, and connected
    holding.setValues(AC + 10, words("h", round(battery.watts / 10**factor)))
    holding.setValues(AC + 116, words("h", factor))
    holding.setValues(CAPACITY + 4, [round(percent * 100), 9700, int(conditions["status"])])
    holding.setValues(CAPACITY + 8, words("h", -2))
    holding.setValues(CONTROL + 3, words("I", int(time.monotonic())))
    remaining_ms = max(round(1000 * (battery.lapses - time.monotonic())), 0)
    feed_kw = words("f", (conditions["load"] - battery.watts) / 1e3)
    inputs.setValues(0, [remaining_ms, int(conditions["units"]), *reversed(feed_kw)])


async def main() -> None:
    battery = Battery()
    holding, inputs = Holding(battery), ModbusSparseDataBlock({0: [0] * 4})
    publish(battery, holding, inputs)
    device = ModbusSlaveContext(hr=holding, ir=inputs, zero_mode=True)
    server = ModbusTcpServer(ModbusServerContext({UNIT_ID: device}, single=False), address=("127.0.0.1", 0))
    serving = asyncio.create_task(server.serve_forever())
    await server.serving
    print(server.server.sockets[0].getsockname()[1], flush=True)

    def take_conditions() -> None:
        for line in sys.stdin:
            name, value = line.split()
            battery.conditions[name] = float(value)

    taking, before = asyncio.create_task(asyncio.to_thread(take_conditions)), time.monotonic()
    while not taking.done():
        await asyncio.sleep(0.01)
        now = time.monotonic()
        battery.step(now - before)
        before = now
        if not battery.conditions["frozen"]:
            publish(battery, holding, inputs)
    serving.cancel()


asyncio.run(main())
