// The site's writes that were rejected, or that replaced a value which their author had not seen.

import { AccessError, COLLECTIONS, deviceUrl, listItems, replaceError, sendRequest } from "./device.js";
import { getElement } from "./forms.js";
import { ListView } from "./list.js";
import { formatCardNumber } from "./patients.js";

/**
 * @typedef {object} Conflict
 * @property {number} position
 * @property {string} device
 * @property {string} collection
 * @property {string} id
 * @property {string} outcome
 * @property {Record<string, unknown> | null} [value] Absent for a deletion.
 * @property {{value: Record<string, unknown>} | null} [previous] Absent if the values were not stored.
 */

const STORAGE_KEY = `conflicts of ${deviceUrl}`;

/** Their resolutions may still be pending. @type {Set<number>} */
const reviewedPositions = new Set();

/** @param {Conflict[]} conflicts */
const excludeReviewed = (conflicts) => conflicts.filter(({ position }) => !reviewedPositions.has(position));

/**
 * Only the server lists conflicts, so the page stores the last list for an outage. The browser's storage is not
 * encrypted, so the values last only as long as the tab.
 * @param {Conflict[]} conflicts
 */
function storeConflicts(conflicts) {
  localStorage.setItem(STORAGE_KEY, JSON.stringify(conflicts, ["position", "device", "collection", "id", "outcome"]));
  try {
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify(conflicts));
  } catch {
    // The values exceed the quota.
    sessionStorage.removeItem(STORAGE_KEY);
  }
}

function loadStoredConflicts() {
  return excludeReviewed(JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? localStorage.getItem(STORAGE_KEY) ?? "[]"));
}

/**
 * Lists the conflicts of the app's collections that the device's role may read.
 * @param {number} limit
 */
async function listConflicts(limit) {
  /** @type {(collection: string) => ReturnType<typeof listItems<Conflict>>} */
  const listCollection = (collection) => listItems("/conflicts", { collection }, limit);
  try {
    const requests = COLLECTIONS.map((collection) => listCollection(collection).catch(replaceError(AccessError, [])));
    const results = (await Promise.all(requests)).flat();
    if (results.length === 0) throw new AccessError("This device may read neither the cards nor the stock.");
    const items = excludeReviewed(results.flatMap((result) => result.items)).sort((a, b) => a.position - b.position);
    storeConflicts(items);
    return { items, hasMore: results.some((result) => result.hasMore), isComplete: true };
  } catch (error) {
    if (!(error instanceof AccessError)) return { items: loadStoredConflicts(), hasMore: false, isComplete: false };
    storeConflicts([]);
    throw error;
  }
}

/** @param {Conflict} conflict */
async function resolveConflict({ position, collection }) {
  if (reviewedPositions.has(position)) return;
  reviewedPositions.add(position);
  try {
    /** @type {{outcome?: string}} */
    const { outcome } = await sendRequest("POST", `/conflicts/${position}/resolve?wait=saved&timeout_ms=1000`);
    if (outcome === "refused") throw new Error(`Only a device that may change ${collection} can review that change.`);
  } catch (error) {
    reviewedPositions.delete(position);
    throw error;
  }
  storeConflicts(loadStoredConflicts());
  conflictList.renderRows(loadStoredConflicts());
}

/** @param {Conflict} conflict */
function describeConflict({ position, device, collection, id, outcome, value, previous }) {
  const key = String(position);
  const mark = outcome === "overwrote" ? "overwrote" : "rejected";
  if (previous === undefined) {
    // Without the values, a rejected creation may be a merged item, and nobody can review the change.
    const [label, details] = [`${collection}/${id}: a change by ${device}`, "Review it when the server is back."];
    return { key, label, details, mark: outcome === "conflict" ? outcome : mark, hasActions: false };
  }
  if (collection === "stock" && outcome === "conflict" && value?.name && previous) {
    const label = `${value.name}: ${device} added it too. Both counts are included; check that no stock was counted twice`;
    return { key, label, mark: "merged" };
  }
  const fields = Object.keys(value ?? previous?.value ?? {});
  /** @param {Record<string, unknown>} record */
  const formatFields = (record) => fields.map((field) => `${field} ${JSON.stringify(record[field] ?? "")}`).join(", ");
  const write = `${previous?.value.name ?? value?.name ?? id}: ${device} ${value ? `wrote ${formatFields(value)}` : "deleted it"}`;
  const effect = outcome === "overwrote" ? `replacing ${formatFields(previous?.value ?? {})}` : "with no effect";
  const details = collection === "patients" ? `Card ${formatCardNumber(id)}` : "";
  return { key, label: `${write}, ${effect}`, mark, details };
}

/** @type {ListView<Conflict>} */
export const conflictList = new ListView({
  id: "conflicts",
  loadItems: listConflicts,
  describeItem: describeConflict,
  partialNote: "This is the last list from the server. There may be more.",
  actions: { Reviewed: resolveConflict },
});
conflictList.renderRows(loadStoredConflicts());

// A link to the heading would replace the fragment of the URL, which holds the token.
getElement("show-review").onclick = () => getElement("review").scrollIntoView();
