// The saves that the device has not answered yet. The page shows that they run, and continues them after a reload.

import { deviceUrl, NoResponseError, sendRequest } from "./device.js";
import { describeError, getElement, requestRefresh } from "./forms.js";

const STORAGE_KEY = `saves of ${deviceUrl}`;
const RETRY_INTERVAL_MS = 1000;

/**
 * The browser's storage is not encrypted, so the entries last only as long as the tab.
 * @type {Set<{name: string, summary: string, request: any}>}
 */
const runningSaves = new Set(JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "[]"));

/** Some browsers abort their requests before they unload a page. */
let isUnloading = false;

/** Stores the running saves again, for a caller that has changed the request of one. */
export function storeSaves() {
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify([...runningSaves]));
  getElement("saving").hidden = runningSaves.size === 0;
}

/**
 * Returns the result of the first `sendAttempt` that the device answers, and shows `message` until then.
 * @template Result
 * @param {() => Promise<Result>} sendAttempt
 * @param {string} message
 */
async function retryUntilAnswered(sendAttempt, message) {
  const alert = getElement("error");
  try {
    for (;;) {
      try {
        return await sendAttempt();
      } catch (error) {
        if (!(error instanceof NoResponseError)) throw error;
      }
      alert.textContent = message;
      await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    }
  } finally {
    if (alert.textContent === message) alert.textContent = "";
  }
}

/**
 * Fails if the server would refuse a write to `collection`. The device itself accepts every write.
 * @param {string} collection
 */
async function checkRole(collection) {
  /** @type {import("./device.js").DeviceStatus} */
  const { writable_collections } = await sendRequest("GET", "/status");
  if (writable_collections?.includes(collection) === false) {
    throw new Error(`Not saved: this device may not change ${collection}.`);
  }
}

/**
 * One kind of save. Its request must be JSON, and sending it twice must have the effect of sending it once.
 * @template Request
 */
export class SaveOperation {
  #name;
  #sendSave;

  /**
   * Continues the saves with this `name` that a reload has interrupted.
   * @param {string} name
   * @param {string} collection
   * @param {(request: Request) => Promise<unknown>} sendWrites
   */
  constructor(name, collection, sendWrites) {
    this.#name = name;
    this.#sendSave = (/** @type {Request} */ request) => checkRole(collection).then(() => sendWrites(request));
    for (const { summary, request } of [...runningSaves].filter((save) => save.name === name)) {
      this.saveUntilAnswered(summary, request, `Still saving (${summary}). Keep this page open.`).then(
        requestRefresh,
        (error) => {
          getElement("error").textContent = `Earlier entry (${summary}): ${describeError(error)}`;
        },
      );
    }
  }

  /** @returns {Request[]} */
  listRunningRequests() {
    return [...runningSaves].filter(({ name }) => name === this.#name).map(({ request }) => request);
  }

  /**
   * @param {string} summary
   * @param {Request} request
   */
  saveOnce(summary, request) {
    return this.#trackSave(summary, request, () => this.#sendSave(request));
  }

  /**
   * @param {string} summary
   * @param {Request} request
   * @param {string} message Shown while the device does not answer.
   */
  saveUntilAnswered(summary, request, message) {
    return this.#trackSave(summary, request, () => retryUntilAnswered(() => this.#sendSave(request), message));
  }

  /**
   * @param {string} summary
   * @param {Request} request
   * @param {() => Promise<unknown>} runSave
   */
  async #trackSave(summary, request, runSave) {
    const save = [...runningSaves].find((save) => save.request === request) ?? { name: this.#name, summary, request };
    runningSaves.add(save);
    isUnloading = false;
    try {
      storeSaves();
      await runSave();
      runningSaves.delete(save);
    } catch (error) {
      if (!(isUnloading && error instanceof NoResponseError)) runningSaves.delete(save);
      throw error;
    } finally {
      storeSaves();
    }
  }
}

// Closing the tab would end its saves.
addEventListener("beforeunload", (event) => {
  isUnloading = true;
  if (runningSaves.size > 0) event.preventDefault();
});
