# Rate probes, and the server's packets in frames

## Problem

`adverse` with three hidden groups never settled, and its primary lost the quorum when the load began. A log of every transmission of the
[virtual site](link-bursts.md#method) (`--transmission-log`, and `experiments/airtime/summarize.py`) showed why: 51 attempts of slow devices' long packets failed
each second, and 12 succeeded. The server measured a device by the delays of its uplink packets, and a collapsing uplink delivers none in time.

## Options

| Option | Result |
|---|---|
| Delays of uplink packets, as before | Needs two slots and three short packets for each device: 34 s for 420 devices in a calendar that does not jam |
| The host reports its link speed | Not built. iOS has no such call, and the lab would report the truth, which no phone does |
| Five full packets on the downlink, whose arrivals the device measures | Chosen. Every station hears the access point, so it needs no slot. It takes 1.3 ms for a fast device, and 1.7 s for all of `adverse` |
