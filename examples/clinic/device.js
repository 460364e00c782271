// A minimal client of the device's HTTP API.

/**
 * @typedef {object} DeviceStatus
 * @property {"online" | "restoring" | "offline"} state
 * @property {boolean} has_quorum
 * @property {number} pending_writes
 * @property {number} background_uploads
 * @property {string[] | null} writable_collections Null if the role may write all.
 * @property {{remaining_seconds: number | null} | null} restore
 */

/**
 * @template Value
 * @typedef {object} StoredRecord
 * @property {string} id
 * @property {Value} value
 * @property {number | null} version
 * @property {boolean} pending
 * @property {{device: string, write_count: number, uncertain_count: number}[]} [peer_changes]
 * @property {{member: string, values: {device: string, value: unknown}[]}[]} [concurrent_edits]
 */

export const COLLECTIONS = ["patients", "stock"];

const REQUEST_TIMEOUT_MS = 30_000;
/** A current subscription on a large site has an age of up to 10 s. */
const MAX_CURRENT_AGE_MS = 30_000;

// The fragment of a URL is never sent to a web server.
const settings = new URLSearchParams(location.hash.slice(1));
export const deviceUrl = `http://127.0.0.1:${Number(settings.get("port") ?? 7481)}/v1`;

/** The token is wrong, or the device may not read or write the data. The page must then stop showing it. */
export class AccessError extends Error {}

/** The record, index or subscription does not exist. */
export class NotFoundError extends Error {}

/** The request may or may not have taken effect. */
export class NoResponseError extends Error {}

/**
 * Returns a handler for `catch` that replaces an error of `errorClass` with `value`.
 * @template Value
 * @param {new () => Error} errorClass
 * @param {Value} value
 */
export const replaceError = (errorClass, value) => (/** @type {unknown} */ error) => {
  if (error instanceof errorClass) return value;
  throw error;
};

/** @param {string} [idempotencyKey] */
const getRetryAdvice = (idempotencyKey) =>
  idempotencyKey ? " It may have stored this entry. Sending it again unchanged is safe." : "";

/** @param {string} [idempotencyKey] */
const reportNoAnswer = (idempotencyKey) => () => {
  throw new NoResponseError(`The device does not answer.${getRetryAdvice(idempotencyKey)}`);
};

/**
 * Returns the successful response, or throws the device's error message.
 * @param {string} method
 * @param {string} path
 * @param {object} [value] A `Blob` is sent as it is, and anything else as JSON.
 * @param {string} [idempotencyKey] Requests with the same key make one write.
 */
export async function fetchResponse(method, path, value, idempotencyKey) {
  const headers = new Headers({ Authorization: `Bearer ${settings.get("token")}` });
  if (idempotencyKey) headers.set("Idempotency-Key", idempotencyKey);
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const body = value instanceof Blob ? value : JSON.stringify(value);
  const onFailure = reportNoAnswer(idempotencyKey);
  const response = await fetch(deviceUrl + path, { method, headers, body, signal }).catch(onFailure);
  if (response.ok) return response;
  const { error, message } = await response.json().catch(onFailure);
  if ([401, 403].includes(response.status)) throw new AccessError(message);
  if (response.status === 404) throw new NotFoundError(message);
  if (error === "storage_failed") throw new NoResponseError(`${message}.${getRetryAdvice(idempotencyKey)}`);
  throw new Error(message);
}

/**
 * As `fetchResponse`, but returns the response's JSON.
 * @template Result
 * @param {string} method
 * @param {string} path
 * @param {object} [value]
 * @param {string} [idempotencyKey]
 * @returns {Promise<Result>}
 */
export async function sendRequest(method, path, value, idempotencyKey) {
  return (await fetchResponse(method, path, value, idempotencyKey)).json().catch(reportNoAnswer(idempotencyKey));
}

/**
 * Follows `next` until it has `limit` items, because a page may be short.
 * @template Item
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @param {number} limit
 */
export async function listItems(path, parameters, limit) {
  /** @type {Item[]} */
  const items = [];
  const query = new URLSearchParams(parameters);
  for (let isComplete = true; ;) {
    query.set("limit", String(Math.min(limit + 1 - items.length, 1000)));
    /** @type {{items: Item[], next: string | null, complete?: boolean}} */
    const page = await sendRequest("GET", `${path}?${query}`);
    items.push(...page.items);
    isComplete &&= page.complete !== false;
    const hasMore = items.length > limit;
    if (hasMore || page.next === null) return { items: items.slice(0, limit), hasMore, isComplete };
    query.set("after", page.next);
  }
}

/**
 * Returns a sentence about a subscription of this age, unless it is current.
 * @param {number | null} ageMs
 */
function describeAge(ageMs) {
  if (ageMs === null) return "This list may be out of date.";
  if (ageMs <= MAX_CURRENT_AGE_MS) return undefined;
  const units = /** @type {const} */ ([
    ["day", 86_400_000],
    ["hour", 3_600_000],
    ["minute", 60_000],
  ]);
  const [unit, unitMs] = units.find(([, ms]) => ageMs >= ms) ?? ["second", 1000];
  return `This list was last updated ${new Intl.RelativeTimeFormat("en").format(-Math.floor(ageMs / unitMs), unit)}.`;
}

/**
 * Lists records from `subscription`, with the unsaved work of nearby devices.
 * Until that is complete, it asks the server, or takes what the device has.
 * `warning` reports a subscription that is old, or that keeps its records at an older position after a `failure`.
 * @template Item
 * @param {string} subscription
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @param {number} limit
 * @returns {Promise<{items: Item[], hasMore: boolean, isComplete: boolean, warning?: string}>}
 */
export async function listRecords(subscription, path, parameters, limit) {
  /** @type {{complete: boolean, age_ms: number | null, failure: {message: string} | null}} */
  const { complete, age_ms: ageMs, failure } = await sendRequest("GET", `/subscriptions/${subscription}`);
  const query = { ...parameters, include: "peers", ...(complete ? { subscription } : { partial: "true" }) };
  const warning = failure ? `This list may be out of date: ${failure.message}` : describeAge(ageMs);
  return { ...(await listItems(path, query, limit)), warning: complete ? warning : undefined };
}
