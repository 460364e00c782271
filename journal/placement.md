# Placement that follows attendance

The first placement code passed its unit tests. A simulated year and three lab scenarios then found the faults below.
[The placement simulator](../crates/pallas-placement-sim/README.md) describes the model.

## Stripes at a change of shift

Share of rebuilds that start at once, over 10 days and 2,000 samples:

| Devices, stable | First version | + anticipation, several fragments a device | + immediate ensemble change, no surplus during a change of shift |
|---|--:|--:|--:|
| 150, 12 | 99.9% | 100% | not run |
| 150, 5 | 91.9% | 99.8% | not run |
| 600, 0, half online | 99.3% | 99.8% | 100% |
| 600, 0, any hour | 71.6% | 76.4% | 76.1% |

The changes of one column were not measured separately.

- Repair reacted only after a shift had left, so a death at 08:20 waited until the afternoon. Devices that usually leave
  within two hours no longer count as present.
- The few devices of a night got one fragment each, which cannot decode k = 24.
- The remaining daytime waits were for the tail. An ensemble of 12 needs 9 answers; with two members destroyed, it could
  not afford the absent member that it tolerated for a minute.
- Unexplained: in those 10 days the 25 night devices of 600 rarely cover every stripe, although the whole year reaches
  96.7%. The guess was that the first arrivals of a shift used
  up each stripe's limit of 192 fragments. Excluding them changed nothing.
- Ten days flatter the cases with 5 stable devices: over a year, 150 devices reach only 90.8%. The likely cause is
  storage, because each of the five would have to hold a third of a growing history.

## The voter set

- On real processes, one device leaving each second stopped the site for the night. A new set was proposed only if all 51
  nominees answered a ping, and one had always just left. The nominees that answer are now proposed. The simulated year
  did not show this.
- With 150 devices and no stable one, 27 days of the year had blocked rebuilds in the daytime, and writes could be saved
  only 93.0% of the time. With 5 or 6 devices online, the set could not change at all, so it kept voters of the evening
  shift, who do not meet the night shift in the morning. The most available absent devices now fill it up. That
  leaves 5 days and 98.9%, still short of the 99.9% that was the aim.

## Scarce storage

A history on devices with 2.5 times its size stalled for five separate reasons:

1. k counted devices that had no room for one fragment, and a stripe needs k + 4 distinct holders.
2. A staged merge that could never be promoted kept the space that seals needed.
3. Stripes that had been placed on few devices had their n fragments, so repair left them with a margin of 5.
4. A waiting import held the deletion floor below the fragments that narrowing had freed for it.
5. A device's capacity was its free plus its listed bytes, so during a large import every device looked empty until full.

Two wrong guesses: removing a device's second fragments first freed only the large devices, and raising n for a middling
k did not change the weakest stripe.

## Merges

With 12 stable devices no full merge was ever promoted: their three fragments each make a margin of n - k unreachable.
The requirement is now the target number of holders less k.
