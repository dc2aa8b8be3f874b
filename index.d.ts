export * from './web/host-client/types/index.js';
export * from './web/sdk/types/index.js';
