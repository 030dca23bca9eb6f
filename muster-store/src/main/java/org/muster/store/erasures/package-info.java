/** Recognises the rows of an erased host when they are delivered again. */
package org.muster.store.erasures;
