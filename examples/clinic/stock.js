// Stock counts. Increments from several offline devices add up, where puts would overwrite each other.

import { listRecords, sendRequest } from "./device.js";
import { getElement, getForm, handleSubmit, openDialog } from "./forms.js";
import { describeRecord, ListView } from "./list.js";

/** @typedef {import("./device.js").StoredRecord<{count?: number}>} StockItem */

const newForm = getForm("new-item");
const countForm = getForm("count-item");
let countedId = "";

/**
 * @param {string} id
 * @param {number} count
 * @param {string} [idempotencyKey]
 */
function incrementCount(id, count, idempotencyKey) {
  return sendRequest("POST", `/records/stock/${encodeURIComponent(id)}/increment`, { count }, idempotencyKey);
}

/** @param {StockItem} item */
function openCountForm({ id }) {
  countedId = id;
  getElement("counted-item").textContent = id;
  openDialog(countForm);
}

handleSubmit(newForm, () => {
  const path = `/records/stock/${encodeURIComponent(newForm.product.value.trim())}?if_version=0`;
  return sendRequest("PUT", path, { count: newForm.count.valueAsNumber });
});

handleSubmit(countForm, (inputId, sign) =>
  incrementCount(countedId, Number(sign) * countForm.quantity.valueAsNumber, inputId),
);

/** @type {ListView<StockItem>} */
export const stockList = new ListView({
  id: "stock",
  loadItems: (limit) => listRecords("stock", "/records/stock", "", limit),
  describeItem: (item) => describeRecord(item, `${item.id}: ${item.value.count ?? 0}`),
  actions: { "−1": ({ id }) => incrementCount(id, -1), Count: openCountForm },
});
