"""A finished retrofit: each controller keeps its address, on a switch that only the nodes reach."""

from .case import shell
from .modbus import Address
from .network import plug
from .plant import NODES, PORT, Plant, cell, controller

PLACES: dict[str, Address] = {
    name: (f"10.9.0.{host}", 502) for host, name in enumerate(("oven", "mixer", "press"), 10)
}


def retrofit(**settings: str) -> Plant:
    """A plant with the controllers that are named, each on a host of its name. It isn't started."""
    controllers = ""
    for port, (name, own) in enumerate(settings.items(), PORT):
        address = PLACES[name]
        controllers += controller(name, address, port, f'floating_address = "{address[0]}"\n{own}')
        plug(name, f"{address[0]}/24", "isolated")
        shell(f"bridge link set dev {name}-eth0 isolated on")
    cells = cell(settings='source_address = "10.9.0.200"', controllers=controllers)
    plant = Plant(cells, on_network=True)
    for host, node in enumerate(NODES, 201):
        plug(node, f"10.9.0.{host}/32", "isolated", "eth1")
    return plant
