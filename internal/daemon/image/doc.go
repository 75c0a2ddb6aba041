// Package image pulls OCI images from registries into a node's cache. It runs nothing.
//
// The invariant: an image that the cache lists has all its layers, each checked against its digest and on the disk, and
// none of them is removed while a [Cache.Hold] on the image is open. Any process may be killed at any point.
//
//	images/KEY     the record of a whole image: its layers, variables and directory; its date is that of the last use
//	layers/KEY/fs  what one layer changes in those below it, as an overlay takes it
//	layers/KEY/bytes
//	scratch/       a layer that is being unpacked or removed
//	locks          one byte for each image, and one for the right to change the cache
//
// Every key includes the repository's name. A registry grants access by repository, so a manifest in one repository
// cannot borrow a cached layer of another by naming its digest.
//
// Nothing here says who may use a cached image. The caller must have had [Source.Resolve] succeed with that user's own
// login.
package image
