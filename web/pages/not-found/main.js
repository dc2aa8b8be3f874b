import { getElement } from '../shared/dom.js';

// Messaging apps append a slash to the path, change its case, or percent-encode the "#". The token survives that.
const match = /^(.*?)\/play\b.*?token(?:=|%3D)([\w.-]+)/i.exec(location.pathname + location.search + location.hash);
if (match) {
  const [, pathPrefix, token] = match;
  getElement('repaired-link').setAttribute('href', `${location.origin}${pathPrefix}/play#token=${token}`);
  getElement('repaired-link').hidden = false;
}
