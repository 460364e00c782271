// The site's writes that were rejected, or that replaced a value which their author had not seen.

import { listItems, sendRequest } from "./device.js";
import { ListView } from "./list.js";

/**
 * @typedef {object} Conflict
 * @property {number} position
 * @property {string} device
 * @property {string} id
 * @property {string} outcome
 * @property {Record<string, unknown> | null} [value] Absent for a deletion.
 * @property {{value: Record<string, unknown>} | null} previous
 */

/** @param {Conflict} conflict */
function describeConflict({ position, device, id, outcome, value, previous }) {
  const fields = Object.keys(value ?? previous?.value ?? {});
  /** @param {Record<string, unknown>} record */
  const formatFields = (record) => fields.map((field) => `${field} ${JSON.stringify(record[field] ?? "")}`).join(", ");
  const write = `${previous?.value.name ?? value?.name ?? id}: ${device} ${value ? `wrote ${formatFields(value)}` : "deleted it"}`;
  const key = String(position);
  if (outcome !== "overwrote") return { key, label: `${write}, with no effect`, mark: "rejected" };
  return { key, label: `${write}, replacing ${formatFields(previous?.value ?? {})}`, mark: "overwrote" };
}

/** @type {ListView<Conflict>} */
export const conflictList = new ListView({
  id: "conflicts",
  loadItems: (limit) => listItems("/conflicts", {}, limit),
  describeItem: describeConflict,
  actions: {
    async Reviewed({ position }) {
      await sendRequest("POST", `/conflicts/${position}/resolve?wait=saved&timeout_ms=2000`);
      await conflictList.refreshRows();
    },
  },
});
