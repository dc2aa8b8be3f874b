// Values that outlive a reload of this tab. Where storage is blocked, the tab's history entry holds them.

const STORAGE_KEY = 'fairbuzz:tab:v1';

/** @type {Record<string, any>} */
const valuesByName = readValues();

// A fragment navigation creates a history entry without state.
addEventListener('hashchange', writeValues);

/** @param {string} name */
export function loadTabValue(name) {
  return valuesByName[name];
}

/**
 * @param {string} name
 * @param {unknown} value A JSON value, or `undefined` to delete it.
 */
export function saveTabValue(name, value) {
  valuesByName[name] = value;
  writeValues();
}

export function listTabValues() {
  return { ...valuesByName };
}

function readValues() {
  try {
    return { ...JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? '{}'), ...history.state };
  } catch {
    return { ...history.state };
  }
}

function writeValues() {
  try {
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify(valuesByName));
  } catch {
    history.replaceState(valuesByName, '');
  }
}
