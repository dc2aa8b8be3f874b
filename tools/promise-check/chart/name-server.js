import { createSocket } from 'node:dgram';
import { renameSync, writeFileSync } from 'node:fs';

const HEADER_BYTES = 12;
const TYPE_A = 1;
const NAME_ERROR = 3;

/** The records of a headless Service: in a hosts file for the JVM, and on a loopback UDP port for HAProxy. */
export class NameServer {
  /** @type {Map<string, string>} */
  #addresses = new Map();
  #socket = createSocket('udp4');

  /** @param {string} hostsPath @param {number} port */
  constructor(hostsPath, port) {
    this.hostsPath = hostsPath;
    this.port = port;
    this.#writeHostsFile();
    this.#socket.on('message', (query, peer) => this.#socket.send(this.#encodeReply(query), peer.port, peer.address));
    this.#socket.bind(port, '127.0.0.1');
  }

  /** @param {string} name Without a trailing dot. @param {string} [address] Without it, the record is deleted. */
  setAddress(name, address) {
    if (address) this.#addresses.set(name, address);
    else this.#addresses.delete(name);
    this.#writeHostsFile();
  }

  #writeHostsFile() {
    const lines = [...this.#addresses].map(([name, address]) => `${address} ${name}.\n`);
    writeFileSync(`${this.hostsPath}.new`, lines.join(''));
    renameSync(`${this.hostsPath}.new`, this.hostsPath);
  }

  /** See RFC 1035, section 4.1. @param {Buffer} query */
  #encodeReply(query) {
    const labels = [];
    let offset = HEADER_BYTES;
    for (; query[offset] > 0; offset += query[offset] + 1) {
      labels.push(query.toString('ascii', offset + 1, offset + 1 + query[offset]));
    }
    const address = this.#addresses.get(labels.join('.'));
    const hasAnswer = address && query.readUInt16BE(offset + 1) === TYPE_A;
    const header = [
      query[0],
      query[1],
      0x81,
      0x80 | (address ? 0 : NAME_ERROR),
      0,
      1,
      0,
      hasAnswer ? 1 : 0,
      0,
      0,
      0,
      0,
    ];
    // A pointer to the question's name, type A, class IN, a TTL of 5 s and 4 bytes of data.
    const answer = hasAnswer ? [0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 5, 0, 4, ...address.split('.').map(Number)] : [];
    return Buffer.from([...header, ...query.subarray(HEADER_BYTES, offset + 5), ...answer]);
  }
}
