/** The analyst's own lists, as a client reads them from files and attaches them to questions. */
package org.muster.client.lists;
