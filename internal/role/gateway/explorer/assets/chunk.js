// Code generated from sdk/explorer by "npm run bundle". DO NOT EDIT.
// Includes @noble/curves, @noble/hashes and morphdom (MIT), libsodium (ISC), mcl (BSD-3-Clause), @connectrpc (Apache-2.0) and @bufbuild/protobuf (Apache-2.0, BSD-3-Clause).
var d=(b,a)=>()=>{try{return a||b((a={exports:{}}).exports,a),a.exports}catch(c){throw a=0,c}};export{d as a};
