# Seeding an open device, and changing the model

## The problem

A bundle could be installed only inside `open`, so an app that changed its model, or whose tablet moved, had to stop searching or download the region.
An open also refused the bundle of a move that the tablet had yet to hear of, and nothing tried it again.

## Seeding

A seeding and a download both change a region's replica, so they must take turns. These were the options. Only the last was built.

| Option | Why not |
| --- | --- |
| A turn for each part of the bundle | Between two parts, the region's sync finds the bundle's unfinished comparison and goes on with it over the network. It would need a mark on the region. And another region's first download would cost each part 15 s. |
| A lock of its own, beside the lane of downloads | A wipe and a move would each need to know of it, and they rest on that lane today. |
| Install the waiting bundle inside `assign` | It is the least code, but it is a second way to seed, and no wipe is heard meanwhile. |
| One turn in the lane of downloads, for the whole bundle | Chosen. Other regions' downloads wait, as they do for a seeding at an open. Uploads go on. |

A download may keep its turn for hours, so a seeding interrupts it. That needed no new rule, since a sync's timeout may already drop it at any await.
Only a poll brings a wipe, and polls wait for the same lane. So while a sync waits, the seeding polls in its place. With no sync waiting it sends nothing, unless the bundle's region isn't the device's.

The bundle of a move uses the same call, from a task that waits for the device's regions to change. It is in line for the lane before the sync that heard of the move has left it.

## Changing the model

The first design had the office delete in both clouds, and compare exports daily. Writing the example's checks showed that this undoes deletes.
A tablet deletes a promoted capture while offline, and then seeds its new device from a bundle that still has it. No order of syncs helps a tablet that has no link.

A marker of how far the office has carried changes over, for the app to wait for, would never be reached in a busy region. So the old device decides: while it is there, the app hides any carried hit that it lacks.
That costs one `get` a hit, and lets the office write to one cloud only.

The example's second model runs in numpy, as only one small text model could be had in ONNX. It has the first one's 384 dimensions, which is the case that only the check of the model's name catches.
