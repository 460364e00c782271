// Patient cards.

import { listRecords, NotFoundError, replaceError, sendRequest } from "./device.js";
import { getElement, getForm, handleSubmit, openDialog, readInput } from "./forms.js";
import { describeRecord, ListView } from "./list.js";

/** @typedef {import("./device.js").StoredRecord<Partial<Record<string, string>>>} Patient */

const FIELDS = ["name", "born", "village", "note"];

const searchInput = /** @type {HTMLInputElement} */ (getElement("search"));
const newForm = getForm("new-patient");
const editForm = getForm("edit-patient");

/** The card as the edit form first showed it. @type {{id: string, version: number, input: Record<string, unknown>}} */
let openedCard;

/** The start of a generated id, or a whole imported one. @param {string} id */
export const formatCardNumber = (id) => id.replace(/^([\da-f]{8})-[\da-f-]{27}$/, "$1");

/** A date without a time is parsed as midnight in UTC, which is the day before in the west. @param {string} text */
function formatTime(text) {
  const time = new Date(text);
  if (Number.isNaN(time.getTime())) return text;
  const isDate = /^\d{4}-\d\d-\d\d$/.test(text);
  return time.toLocaleString([], { dateStyle: "medium", ...(isDate ? { timeZone: "UTC" } : { timeStyle: "short" }) });
}

/** The details tell namesakes apart. @param {Patient} patient */
function describePatient(patient) {
  const { name, born, village, note, registered } = patient.value;
  const time = registered && formatTime(registered);
  const details = [`Card ${formatCardNumber(patient.id)}`, born && `born ${born}`, village, time && `added ${time}`];
  let label = [name, note].filter(Boolean).join(": ");
  if (name === undefined) {
    label = Object.entries(patient.value)
      .map((member) => member.join(": "))
      .join(", ");
    details.push(`No search finds this card. Import it with the columns ${FIELDS.join(", ")}, in lower case.`);
  }
  return { ...describeRecord(patient, label), details: details.filter(Boolean).join(" · ") };
}

/**
 * Lists the matches of the search, or else the newest cards first and then those without a registration time.
 * @param {number} limit
 */
async function listPatients(limit) {
  /** @type {(path: string, parameters: Record<string, string>) => ReturnType<typeof listRecords<Patient>>} */
  const runQuery = (path, parameters) => listRecords("patients", path, parameters, limit);
  const prefix = searchInput.value.trim();
  // A restricted role may not define the indexes.
  /** @type {(name: string, parameters: Record<string, string>) => Promise<Awaited<ReturnType<typeof runQuery>> | null>} */
  const queryIndex = (name, parameters) =>
    runQuery(`/indexes/${name}/records`, parameters).catch(replaceError(NotFoundError, null));
  if (prefix) {
    const matches = await queryIndex("patient-names", { prefix });
    if (matches) return matches;
    throw new Error("The search is not set up. Open this app once on a device whose role may write every collection.");
  }
  const newest = await queryIndex("patient-registrations", { order: "descending" });
  if (newest?.hasMore) return newest;
  const all = await runQuery("/records/patients", {});
  if (!newest) return all;
  const items = [...new Map([...newest.items, ...all.items].map((patient) => [patient.id, patient])).values()];
  return { ...all, items: items.slice(0, limit), hasMore: all.hasMore || items.length > limit };
}

/** @param {Patient} patient */
function openCard(patient) {
  const { id, value, version } = patient;
  editForm.dataset.recordId = id;
  openDialog(editForm);
  getElement("edited-card").textContent = describePatient(patient).details;
  for (const field of FIELDS) {
    const text = String(value[field] ?? "");
    // An <input> would drop a line break, and join the words around it.
    editForm[field].value = editForm[field] instanceof HTMLInputElement ? text.replace(/[\r\n]+/g, " ") : text;
  }
  openedCard = { id, version: version ?? 0, input: readInput(editForm) };
}

handleSubmit(newForm, async ({ id, time }) => {
  const input = readInput(newForm);
  await sendRequest("PUT", `/records/patients/${id}`, { ...input, registered: time }, id);
  getElement("added-card").textContent = `Added card ${formatCardNumber(id)}.`;
  searchInput.value = "";
});

// Sending only the changed fields merges with edits of other fields. With `read_version`, an edit of the same field
// that this form did not show is listed as a conflict.
handleSubmit(editForm, async () => {
  const { id, version, input } = openedCard;
  const changes = Object.entries(readInput(editForm)).filter(([field, text]) => text !== input[field]);
  if (changes.length === 0) return;
  const path = `/records/patients/${encodeURIComponent(id)}?read_version=${version}`;
  await sendRequest("PATCH", path, Object.fromEntries(changes));
});

/** @type {ListView<Patient>} */
export const patientList = new ListView({
  id: "patients",
  loadItems: listPatients,
  describeItem: describePatient,
  actions: { Edit: openCard },
});

searchInput.oninput = () => patientList.refreshRows();
