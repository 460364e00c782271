# Some invitations could not be scanned from a phone's screen

- **Found by:** CI. `device_joins_with_the_code_scanned_from_the_rendered_sheet` failed now and then, because its device got an empty credential.
- **Cause:** the sheet declared no viewport, so a phone laid it out 980 pixels wide and scaled it down. A module had under 2 pixels,
  and `zbarimg` could not read 6 of 166 random invitations.
- **Fix:** the sheet declares its viewport, as the status page does. A module then has over 5 pixels, and all of 809 invitations were read.
- **Test:** the same test asserts the width of the layout, which was 980 without the fix. A node that exits during its start now prints its log.
- **Wrong guess:** a port that another process still held.
