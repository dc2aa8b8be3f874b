import { existsSync } from 'node:fs';
import { delimiter, join } from 'node:path';

export const CHROMIUM_ARGUMENTS = [
  '--disable-gpu',
  '--disable-quic',
  '--disable-background-networking',
  '--disable-component-update',
  '--disable-sync',
];

/** The tests use only loopback addresses. */
export const FIREFOX_PREFERENCES = { 'network.proxy.type': 0, 'network.dns.disabled': true };

/** @param {string} browserName `chromium` or `firefox`. */
export function findBrowser(browserName) {
  const variableName = `FAIRBUZZ_${browserName.toUpperCase()}`;
  const candidates = (process.env.PATH ?? '')
    .split(delimiter)
    .flatMap((directory) => [join(directory, browserName), join(directory, `${browserName}-esr`)]);
  const path = process.env[variableName] ?? candidates.find(existsSync);
  if (!path) throw new Error(`${browserName} is not on PATH: install it, or set ${variableName} to its executable`);
  return path;
}
