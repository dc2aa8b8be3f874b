// npm installs only a repository's root package from a git URL, so this module stands for both packages.
export * from './web/host-client/index.js';
export * from './web/sdk/index.js';
