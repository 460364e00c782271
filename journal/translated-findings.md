# Findings in the staff's language

## Problem

Every finding was an English string, built where its cause was known. Phones show the server's findings, and phones of
0.4 decode them as strings. With four devices on, one page asked at once for 1 more device, for 2 more people, and for
one tablet by name.

## Options

| Option | Verdict |
|---|---|
| The phone asks the server for a language | Rejected. One cached answer serves all phones, and the phone's own findings matter most when no server answers |
| The phone derives all findings from the status JSON | Rejected as the rule: a phone would miss what a later server adds. Kept for servers of 0.4, whose findings have no codes |
| String codes at each call | Rejected. No test could list the messages with their real parameters |
| **Enums whose serialized form is the code and its parameters, beside the English text** | Chosen. A test iterates over the variants, and formats each in every catalogue and plural category. A code that a phone does not know stays in the server's English |

## Decisions

- A parameter is a plain number. Its name (`seconds`, `bytes`) selects the unit's message, so the JSON stays useful to apps.
- `GET /v1/status/findings` follows `?lang=` only. Browsers send `Accept-Language` for apps that compare English headlines.
- An invalid catalogue is logged, and its valid messages are used. Refusing to start would let a typing error block an
  unattended rebuild. `pallas staff-card` is the strict check.
- The one request for devices is the first of: those for saving, those for the server's incomplete copy, sleeping
  phones, named devices, tablets on chargers. The next appears when it is met. `pallas check` still prints all advice.
- Signed reports and the fleet's page stay English: collectors of 0.4 match their headlines as text.
- The crate `accept-language` sorts with an order that is not total for `q=NaN`, so the weights are sorted here, and
  `fluent-langneg` does the matching.

The translations are a model's, and each page says so.

## Measurements

Rendering the page that lists every device took 6 to 8 ms for 1,000 devices and 68 to 83 ms for 10,000, in English and
Arabic, with the `dev` profile on a shared machine. The ordinary page lists 30.
