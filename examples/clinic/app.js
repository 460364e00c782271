// Patient cards and stock counts that work offline, each marked as pending or saved.

import { sendRequest, sleep, waitForOutcome } from "./device.js";

/** @typedef {import("./device.js").StoredRecord<{name: string, note: string}>} Patient */
/** @typedef {import("./device.js").StoredRecord<{count: number}>} StockItem */

const REFRESH_INTERVAL_MS = 1000;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const patientForm = /** @type {HTMLFormElement} */ (getElement("patient-form"));
const stockForm = /** @type {HTMLFormElement} */ (getElement("stock-form"));
const searchInput = /** @type {HTMLInputElement} */ (getElement("search"));

/** @param {unknown} error */
function showError(error) {
  getElement("error").textContent = String(error);
}

/**
 * Shows the write as soon as it is durable on the device, and reports it later if it had no effect.
 * @param {string} description
 * @param {string} method
 * @param {string} path
 * @param {object} value
 */
async function writeRecord(description, method, path, value) {
  /** @type {{write_id: string}} */
  const write = await sendRequest(method, `/records/${path}`, value);
  waitForOutcome(write.write_id).then((outcome) => {
    if (outcome !== "applied") showError(`${description}: ${outcome}`);
  }, showError);
  await refreshPage();
}

/** @param {import("./device.js").DeviceStatus} status */
function describeStatus({ state, has_quorum, pending_writes, restore }) {
  const pending = `${pending_writes} pending`;
  if (state === "offline") return `Offline; work is kept on this device. ${pending}`;
  if (state === "online") return has_quorum ? `Online. ${pending}` : `Too few devices to save work. ${pending}`;
  if (restore?.remaining_seconds == null) return `Restoring. ${pending}`;
  return `Restoring, about ${Math.ceil(restore.remaining_seconds / 60)} min left. ${pending}`;
}

/**
 * @param {string} label
 * @param {boolean} isPending
 * @param {Record<string, () => unknown>} actions
 */
function createRow(label, isPending, actions) {
  const mark = isPending ? "pending" : "saved";
  const row = document.createElement("li");
  row.append(
    Object.assign(document.createElement("span"), { className: "label", textContent: label }),
    Object.assign(document.createElement("span"), { className: mark, textContent: mark }),
    ...Object.entries(actions).map(([textContent, onclick]) =>
      Object.assign(document.createElement("button"), { textContent, onclick }),
    ),
  );
  return row;
}

/** @param {Patient} patient */
function createPatientRow({ id, value, pending }) {
  const fillForm = () => {
    patientForm.record.value = id;
    patientForm.patient.value = value.name;
    patientForm.note.value = value.note;
  };
  return createRow(`${value.name}: ${value.note}`, pending, { Edit: fillForm });
}

/** @param {StockItem} item */
function createStockRow({ id, value, pending }) {
  // Increments from several offline devices add up, where puts would overwrite each other.
  const path = `stock/${encodeURIComponent(id)}/increment`;
  /** @param {number} count */
  const createAction = (count) => () => writeRecord(`Counting ${id}`, "POST", path, { count }).catch(showError);
  return createRow(`${id}: ${value.count}`, pending, { "−1": createAction(-1), "+1": createAction(1) });
}

/**
 * @template Item
 * @param {string} name The name of the list element and of its subscription.
 * @param {string} path
 * @param {(item: Item) => HTMLElement} createItemRow
 */
async function refreshList(name, path, createItemRow) {
  /** @type {{items: Item[]}} */
  const { items } = await sendRequest("GET", `${path}&subscription=${name}`);
  const list = getElement(name);
  // Replacing unchanged rows would take the focus from their buttons.
  if (list.dataset.content === JSON.stringify(items)) return;
  list.dataset.content = JSON.stringify(items);
  list.replaceChildren(...items.map(createItemRow));
}

/** Reads only the device's subscriptions, so it causes no Wi-Fi traffic. */
async function refreshPage() {
  const search = encodeURIComponent(searchInput.value);
  try {
    await refreshList(
      "patients",
      `${search ? "/indexes/patient-names/records" : "/records/patients"}?prefix=${search}`,
      createPatientRow,
    );
    await refreshList("stock", "/records/stock?limit=1000", createStockRow);
    getElement("status").textContent = describeStatus(await sendRequest("GET", "/status"));
  } catch (error) {
    getElement("status").textContent = String(error);
  }
}

/**
 * @param {HTMLFormElement} form
 * @param {() => Promise<void>} saveInput
 */
function handleSubmit(form, saveInput) {
  form.onsubmit = (event) => {
    event.preventDefault();
    showError("");
    saveInput().then(() => form.reset(), showError);
  };
}

handleSubmit(patientForm, async () => {
  const id = patientForm.record.value;
  const card = { name: patientForm.patient.value, note: patientForm.note.value };
  const path = `patients/${encodeURIComponent(id || crypto.randomUUID())}`;
  await writeRecord(`Saving ${card.name}`, id ? "PATCH" : "PUT", path, card);
  patientForm.record.value = "";
});

handleSubmit(stockForm, () => {
  const id = stockForm.product.value;
  return writeRecord(`Adding ${id}`, "PUT", `stock/${encodeURIComponent(id)}?if_version=0`, {
    count: stockForm.count.valueAsNumber,
  });
});

searchInput.oninput = refreshPage;

async function runApp() {
  /** @type {{items: {name: string}[]}} */
  const subscriptions = await sendRequest("GET", "/subscriptions");
  if (!subscriptions.items.some(({ name }) => name === "stock")) {
    await sendRequest("PUT", "/indexes/patient-names", { collection: "patients", field: "name", text: "words" });
    await sendRequest("PUT", "/subscriptions/patients", { collection: "patients" });
    await sendRequest("PUT", "/subscriptions/stock", { collection: "stock" });
  }
  for (;;) {
    await refreshPage();
    await sleep(REFRESH_INTERVAL_MS);
  }
}

runApp().catch(showError);
