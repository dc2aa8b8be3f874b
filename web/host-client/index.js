export * from './api-types.js';
export * from './show-types.js';
export { verifyCertificate, verifyRuling, verifyShowCertificate, verifyShowRuling } from './certificates.js';
export { HostApiError, VerificationError } from './errors.js';
export { consumeFeed } from './feed-consumer.js';
export { HostClient } from './host-client.js';
export { sealMedia } from './media.js';

/** @typedef {import('./transport.js').HostClientOptions} HostClientOptions */
/** @typedef {import('./transport.js').CallOptions} CallOptions */
/** @typedef {import('./media.js').SealedMedia} SealedMedia */
/** @typedef {import('./feed-consumer.js').FeedConsumerOptions} FeedConsumerOptions */
