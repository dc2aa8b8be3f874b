import { addAction, showError } from '../console/actions.js';
import { signIn } from '../console/sign-in.js';
import { getElement } from '../shared/dom.js';
import { createRoom, showRoomList } from './room-list.js';
import { RoomView } from './room-view.js';

const connection = await signIn();
let viewController = new AbortController();

// Views change without a reload, because the node that served the page may be down by now.
addEventListener('hashchange', showView);
showView();

function showView() {
  viewController.abort();
  viewController = new AbortController();
  showError(undefined);
  document.querySelector('dialog')?.close();
  const roomId = new URLSearchParams(location.hash.slice(1)).get('room_id');
  const template = /** @type {HTMLTemplateElement} */ (getElement(roomId ? 'room-template' : 'room-list-template'));
  getElement('view').replaceChildren(template.content.cloneNode(true));
  addAction(getElement('create-room'), () => createRoom(connection.client, Boolean(roomId)));
  if (roomId) new RoomView(connection, roomId, viewController.signal).start();
  else showRoomList(connection, viewController.signal);
}
