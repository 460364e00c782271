// Keeps the status line and the lists current, also while the site or the device itself is down.

import { conflictList } from "./conflicts.js";
import { AccessError, COLLECTIONS, listItems, replaceError, sendRequest } from "./device.js";
import { describeError, getElement } from "./forms.js";
import { patientList } from "./patients.js";
import { stockList } from "./stock.js";
import { guardTaps } from "./taps.js";

// The records come from the device's subscriptions and cause no Wi-Fi traffic. The conflicts come from the server.
const RECORD_INTERVAL_MS = 1000;
const CONFLICT_INTERVAL_MS = 5000;

const INDEXES = {
  "patient-names": { collection: "patients", field: "name", text: "words" },
  "patient-registrations": { collection: "patients", field: "registered" },
};

let isDeviceConfigured = false;

/** @param {import("./device.js").DeviceStatus} status */
function describeStatus({ state, has_quorum, pending_writes, background_uploads, restore }) {
  const pending = `${pending_writes + background_uploads} pending`;
  if (state === "offline") return `Offline; work is kept on this device. ${pending}`;
  if (state === "online") return has_quorum ? `Online. ${pending}` : `Too few devices to save work. ${pending}`;
  if (restore?.remaining_seconds == null) return `Restoring. ${pending}`;
  return `Restoring, about ${Math.ceil(restore.remaining_seconds / 60)} min left. ${pending}`;
}

/** Adds the missing indexes and subscriptions. It works offline. */
async function configureDevice() {
  if (isDeviceConfigured) return;
  /** @type {{items: {id: string}[]}} */
  const { items } = await listItems("/indexes", {}, Infinity).catch(() => ({ items: [] }));
  for (const [name, definition] of Object.entries(INDEXES)) {
    if (!items.some(({ id }) => id === name)) await sendRequest("PUT", `/indexes/${name}`, definition);
  }
  for (const collection of COLLECTIONS) {
    await sendRequest("PUT", `/subscriptions/${collection}`, { collection }).catch(replaceError(AccessError, null));
  }
  isDeviceConfigured = true;
}

async function refreshRecords() {
  try {
    await configureDevice();
    await Promise.all([patientList.refreshRows(), stockList.refreshRows()]);
    getElement("status").textContent = describeStatus(await sendRequest("GET", "/status"));
  } catch (error) {
    getElement("status").textContent = describeError(error);
  }
}

/**
 * @param {() => Promise<void>} refresh
 * @param {number} intervalMs
 */
async function repeatRefresh(refresh, intervalMs) {
  if (!document.hidden) await refresh();
  setTimeout(repeatRefresh, intervalMs, refresh, intervalMs);
}

guardTaps();
document.addEventListener("refresh", refreshRecords);
repeatRefresh(refreshRecords, RECORD_INTERVAL_MS);
repeatRefresh(() => conflictList.refreshRows(), CONFLICT_INTERVAL_MS);
