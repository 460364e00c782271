// A minimal client of the device's HTTP API.

/**
 * @typedef {object} DeviceStatus
 * @property {"online" | "restoring" | "offline"} state
 * @property {boolean} has_quorum
 * @property {number} pending_writes
 * @property {{remaining_seconds: number | null} | null} restore
 */

/**
 * @template Value
 * @typedef {{id: string, value: Value, pending: boolean}} StoredRecord
 */

// The fragment of a URL is never sent to a web server.
const settings = new URLSearchParams(location.hash.slice(1));
const deviceUrl = `http://127.0.0.1:${Number(settings.get("port") ?? 7481)}/v1`;

/**
 * Returns the JSON response, or throws the device's error message.
 * @template Result
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<Result>}
 */
export async function sendRequest(method, path, body) {
  const headers = { Authorization: `Bearer ${settings.get("token")}` };
  const response = await fetch(deviceUrl + path, { method, headers, body: JSON.stringify(body) });
  const result = await response.json();
  if (!response.ok) throw new Error(result.message);
  return result;
}

/**
 * Waits until a write is saved, however long the site is offline, and returns its outcome.
 * @param {string} writeId
 */
export async function waitForOutcome(writeId) {
  for (;;) {
    /** @type {{outcome?: string}} */
    const write = await sendRequest("GET", `/writes/${writeId}`);
    if (write.outcome) return write.outcome;
    // A long poll for each pending write would use up the browser's six connections.
    await sleep(2000);
  }
}

/** @param {number} milliseconds */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}
